"""A Declined gives the balance as it was, to the nearest that fits 64 bits (docs/api.md), and in TypeScript sums are `bigint`
since they "may be too large for a number". So the balance in a `declined` must equal what `sum` reads.

CONTROL=1 uses small amounts."""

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
const kestrel = new Kestrel("{node.grpc}");
const paid = (amount) => ({{ type: "Paid", tags: ["wallet:9"], amounts: {{ "wallet:9": amount }} }});
await kestrel.append([paid({80 if CONTROL else 2**53 - 1}), paid(2)]);
const declined = await kestrel.append(paid(1), {{ limits: [{{ taken: {{ tags: ["wallet:9"] }}, atMost: 5, sum: true }}] }});
console.log(String((await kestrel.sum({{ tags: ["wallet:9"] }})).sum), String(BigInt(declined.balance)));
kestrel.close();""",
    ],
    capture_output=True,
    text=True,
    timeout=60,
    check=False,
)
require(done.returncode == 0, done.stderr)
total, balance = done.stdout.split()
expect(total == balance, f"the sum is {total}, and the Declined says {balance}")
