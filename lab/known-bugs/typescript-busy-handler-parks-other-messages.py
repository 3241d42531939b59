"""A consumer delivers each message at least once, and "a slow worker or a failing message holds up only later messages on the same
order keys" (docs/consumers.md). A TypeScript handler awaits something and then computes for two seconds, as one does that renders
a ticket. Meanwhile another sale arrives. Its handler must run: it has 10 s to be acknowledged, and nothing fails.

The consumer has `maxAttempts` 1, as for mail that must not go twice. With more, each such round uses one up.
CONTROL=1 has the handler wait in place of computing."""

import atexit
import json
import os
import subprocess
import time

from client_lib import lone_node, typescript_client
from rig import CONTROL, ROOT, expect, require, until

typescript = os.path.abspath(typescript_client())
node = lone_node()
settings = {"query": {"items": []}, "ackWithinMillis": 10_000, "maxAttempts": 1}
require(node.call("/v1/consumers/tickets", settings, method="PUT")[0] == 200, "no consumer")
worker = subprocess.Popen(
    [
        "node",
        "--input-type=module",
        "-e",
        f"""
import {{ writeFileSync }} from "node:fs";
import {{ setTimeout as sleep }} from "node:timers/promises";
const {{ Kestrel }} = await import({json.dumps(typescript)});
await new Kestrel("{node.grpc}").consumers.work("tickets", async ({{ events }}) => {{
  await sleep(50);
  writeFileSync("{ROOT}/" + events[0].type, "");
  if ({json.dumps(CONTROL)}) await sleep(2000);
  else for (const end = Date.now() + 2000; Date.now() < end; );
}});""",
    ]
)
atexit.register(worker.kill)

handled = lambda name: os.path.exists(f"{ROOT}/{name}")
status = lambda: node.call("/v1/consumers/tickets")[1]
for pair in range(3):
    require(node.append(f"First{pair}"), "no sale")
    deadline = time.time() + 30
    while not handled(f"First{pair}") and time.time() < deadline:
        time.sleep(0.01)
    require(handled(f"First{pair}") and node.append(f"Second{pair}"), "the worker does not work")
    require(until(lambda: status().get("lagEvents") == 0, 40), "the messages were not settled")
missed = [f"Second{pair}" for pair in range(3) if not handled(f"Second{pair}")]
print(f"parked: {node.call('/v1/consumers/tickets/parked')[1]}")
expect(not missed, f"the handler never ran for {missed}")
