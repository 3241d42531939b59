"""Step 6 of the drill in docs/second-region.md gets back what only the old voters have. This one passes.

The second region's replica stops following. The followers' disks hang, just as the leader writes an order of six seats that never
commits. All three are killed. The followers return, elect a leader, and acknowledge two sales. Then the region is lost, and the replica
is promoted. Each old folder is salvaged after the fork point. What the step tells the operator to take must hold both sales.

The choice is prose, so this script copies it, and must follow the guide when that changes. It takes the longest export while the step
says "take the longest", and otherwise all of them. With CONTROL=1 the leader gets no order.
"""

import json
import re

from consensus_lib import ail, cure, found, lead, with_sick_disk
from promote_lib import replica_of, said
from rig import CONTROL, Node, expect, kestrel, ready, require
from runbook_lib import caught_up, commit, drill_step, promote_all

n1, n2, n3 = voters = [with_sick_disk(Node(heap="256m")) for _ in range(3)]
found(voters)
lead(n1)
replica = replica_of(voters)
require(ready(replica), "the replica is not ready")
caught_up([replica], commit(n1, "SeatSold", "seat:A1", "fan:ada"))
replica.stop()

require(n1.status().get("role") == "leader", "n1 does not lead")
for node in n2, n3:
    ail(node, "writes-hang")
if not CONTROL:
    events = [{"type": "SeatSold", "tags": [f"seat:B{number}", "fan:bo"]} for number in range(6)]
    status, answer = n1.call("/v1/append", {"events": events, "key": "never-acknowledged"})
    require(status == 504, f"the order got {status} {answer}")
for node in voters:
    node.kill()
for node in n2, n3:
    cure(node, "writes-hang")
    node.start()
require(ready(n2, n3), "the followers elect no leader")
sales = {"seat:C1": "fan:cy", "seat:D1": "fan:di"}
for seat, fan in sales.items():
    print(f"{seat} was acknowledged at position", commit(n2, "SeatSold", seat, fan))
for node in n2, n3:
    node.reboot()

promote_all([replica])
fork = replica.status()["ancestors"][0]["fork"]["position"]
exports = []
for node in voters:
    done = kestrel("salvage", node.data, "--after", fork)
    require(done.returncode == 0, f"no salvage: {said(done)}")
    tags = [tag for line in done.stdout.splitlines() for tag in json.loads(line).get("tags", [])]
    exports.append([tag for tag in tags if tag.startswith("seat:")])
    print(f"{node.id} gives {exports[-1]}: {done.stderr.strip()}")
require(CONTROL or "seat:B0" in max(exports, key=len), "the longest export is not the one that never committed")
if re.search(r"(?<!not )take the longest", drill_step("kestrel salvage"), re.IGNORECASE):
    exports = [max(exports, key=len)]
missed = [seat for seat in sales if not any(seat in export for export in exports)]
expect(not missed, f"what the guide takes lacks the acknowledged sales of {missed}")
