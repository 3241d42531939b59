"""Promise 12: commits resume within two seconds of a fault, also during an upgrade. Needs PREVIOUS.

The leader's connections stop passing large packets, while one of its followers still runs the previous release.
With CONTROL=1 all three have been upgraded.
"""

import os
import time

import rig
from consensus_lib import Door
from rig import (
    CONTROL,
    Node,
    expect,
    leader_and_others,
    listening,
    ready,
    require,
    until,
)

require("PREVIOUS" in os.environ, "PREVIOUS names no launcher")
this_build, rig.KESTREL = rig.KESTREL, os.path.abspath(os.environ["PREVIOUS"])
nodes = leader, follower, _ = [Node(heap="256m") for _ in range(3)]
doors = {node: {other: Door(other.peer) for other in nodes if other is not node} for node in nodes}
for node in nodes:
    node.voters = ",".join(f"{n.id}={n.peer if n is node else doors[node][n].address}" for n in nodes)
    node.start()
require(listening(*nodes) and until(lambda: leader.call("/v1/admin/init", {}, 20)[0] == 200) and ready(*nodes), "no cluster")

rig.KESTREL = this_build
for node in nodes if CONTROL else (leader, follower):
    node.stop()
    node.start()
    require(ready(*nodes), "no upgrade")


def leads():
    leader_and_others(nodes)[0].call("/v1/admin/transfer-leader", {"id": leader.id})
    return leader.status().get("role") == "leader"


def commits_a_large_append():
    body = {"events": [{"type": "Sold", "data": os.urandom(15_000).hex()}], "key": os.urandom(8).hex()}
    return follower.call("/v1/append?timeoutMillis=300", body)[0] == 200


require(until(leads) and ready(*nodes) and until(commits_a_large_append), "no commit")
time.sleep(1.5)
for door in doors[leader].values():
    door.narrow = True
began = time.time()
while not commits_a_large_append() and time.time() - began < 12:
    time.sleep(0.02)
pause = time.time() - began
print(f"large appends paused for {pause:.1f} s")
expect(pause < 2, f"large appends paused for {pause:.1f} s")
