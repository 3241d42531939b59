"""`import --check` verifies a copy's index, and rebuilds only one that fails (docs/importing.md, step 3).

The source sets a rule before its sales, as the export of any cluster with rules does. The sound copy must pass.
With CONTROL=1 there is no rule. With LINE=old the rule is in the form that d09e3105 reads, and with LINE=last it is also
at the end, where that release's exports have it.
"""

import json
import os
import shutil

from rig import CONTROL, ROOT, expect, kestrel, require

rule, form = {"name": "once", "tagPrefix": "seat:", "taken": ["SeatSold"], "atMost": 1}, os.environ.get("LINE")
lines = [
    {"timestamp": "2024-05-17T09:30:00Z", "type": "SeatSold", "tags": [f"seat:{n}"], "data": "x" * 100}
    for n in range(2000)
]
if not CONTROL:
    lines.insert(len(lines) if form == "last" else 0, {"rules": [rule]} if form else {"ruleSet": rule})
with open(f"{ROOT}/source", "w") as source:
    source.writelines(json.dumps(line) + "\n" for line in lines)
require(kestrel("import", f"{ROOT}/source", "--data", f"{ROOT}/first").returncode == 0, "no import")
shutil.copytree(f"{ROOT}/first", f"{ROOT}/copy")
check = kestrel("import", "--check", "--data", f"{ROOT}/copy")
expect(
    check.returncode == 0 and "made again" not in check.stderr, f"a sound copy failed its check: {check.stderr.strip()}"
)
