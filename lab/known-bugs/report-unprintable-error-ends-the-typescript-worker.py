"""If a handler throws, its message is tried again, and a failing message holds up only its own order keys (docs/consumers.md).

A TypeScript handler fails on one message by throwing another service's parsed answer. It comes from `querystring.parse`, so it has no
prototype and `String` cannot print it. The worker must live on, and handle the next message. With CONTROL=1 it throws an Error.
"""

import atexit
import io
import json
import os
import subprocess
import time
from pathlib import Path

from client_lib import lone_node, typescript_client
from rig import CONTROL, ROOT, expect, require, until

typescript = os.path.abspath(typescript_client())
node = lone_node()
require(node.call("/v1/consumers/tickets", {"query": {"items": []}}, method="PUT")[0] == 200, "no consumer")
with open(f"{ROOT}/worker.log", "w") as errors:
    worker = subprocess.Popen(
        [
            "node",
            "--input-type=module",
            "-e",
            f"""
import {{ writeFileSync }} from "node:fs";
import {{ parse }} from "node:querystring";
const {{ Kestrel }} = await import({json.dumps(typescript)});
await new Kestrel("{node.grpc}").consumers.work("tickets", async ({{ events }}) => {{
  writeFileSync("{ROOT}/" + events[0].type, "");
  if (events[0].type === "Bad") throw {json.dumps(CONTROL)} ? new Error("declined") : parse("status=declined");
}}, {{ onError() {{}} }});""",
        ],
        stderr=errors,
    )
atexit.register(worker.kill)

handled = lambda name: os.path.exists(f"{ROOT}/{name}")
require(node.append("Bad") and until(lambda: handled("Bad"), 30), "the worker does not work")
time.sleep(1)
require(node.append("Good"), "no sale")
expect(
    until(lambda: handled("Good"), 10) and worker.poll() is None,
    f"the worker's process ended with {worker.poll()}: {[line.strip() for line in io.StringIO(Path(f'{ROOT}/worker.log').read_text()) if 'Error:' in line]}",
)
