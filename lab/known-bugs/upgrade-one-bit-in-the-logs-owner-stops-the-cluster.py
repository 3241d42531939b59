"""Damage is repaired by itself, and a small file that can be derived is written again (docs/healing.md). With all voters running, the
cluster gets over any reboots alone (docs/membership.md).

This build founds three voters. After a power cut all return, and one bit of n1's `log/owner` has flipped. The cluster must serve with no
operator. Then the same bit flips on a sole voter, which is only restarted and has its seal. It must serve too.

With CONTROL=1 no bit flips.
"""

import os
import time

from consensus_lib import commit, names, standing
from disk_lib import flip
from rig import CONTROL, Node, cluster, expect, ready, require, until
from upgrade_lib import last_line

faults = []
for size, stop, case in (
    (3, Node.reboot, "three voters after a power cut"),
    (1, Node.stop, "a sole voter after a restart"),
):
    nodes = cluster(size, heap="256m")
    require(
        commit(nodes[0], "sold") and until(lambda nodes=nodes: all(node.status().get("head") == 1 for node in nodes)),
        "no commit",
    )
    time.sleep(2)  # a checkpoint
    for node in nodes:
        stop(node)
    owner = f"{nodes[0].data}/log/owner"
    if not CONTROL:
        flip(owner, os.path.getsize(owner) // 2)
    for node in nodes:
        node.start()
    require(
        until(lambda nodes=nodes: all(not node.runs() or standing(node) for node in nodes)), "the nodes did not start"
    )
    if not (ready(*nodes, seconds=30) and names(nodes[0]) == ["sold"]):
        serving = [node.id for node in nodes if node.status().get("ready")]
        faults.append(
            f"{case}: ready are {serving}, and {nodes[0].id} says: {nodes[0].status().get('waitingFor') or last_line(nodes[0])}"
        )
    for node in nodes:
        node.kill()
expect(not faults, "one flipped bit needs an operator\n" + "\n".join(faults))
