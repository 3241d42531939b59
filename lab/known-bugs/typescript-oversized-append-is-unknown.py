"""An append of over 8 MiB is Invalid (docs/api.md: Sizes), and an `unknown` is settled by repeating the call. This one has its
36 MB in its events' metadata, each within the limit of 64 KiB. TypeScript must answer `invalid`, as Java and Python do.

CONTROL=1 has the same bytes in the events' data."""

import json
import os
import subprocess

from client_lib import lone_node, typescript_client
from rig import CONTROL, expect, require

typescript, node = os.path.abspath(typescript_client()), lone_node()
done = subprocess.run(
    [
        "node",
        "--input-type=module",
        "-e",
        f"""
const {{ Kestrel }} = await import({json.dumps(typescript)});
const kestrel = new Kestrel("{node.grpc}"), text = "x".repeat(60000);
const events = Array(600).fill({{ type: "Imported", {"data: text" if CONTROL else "metadata: { source: text }"} }});
for (let call = 0; call < 2; call++) console.log((await kestrel.append(events, {{ key: "import-1" }})).kind);
kestrel.close();""",
    ],
    capture_output=True,
    text=True,
    timeout=90,
    check=False,
)
require(done.returncode == 0, done.stderr)
expect(done.stdout.split() == ["invalid"] * 2, f"the call and its repeat were answered {done.stdout.split()}")
