"""A voter whose disk is full can still vote, and with all voters running any reboot heals alone.

One follower of three has a small disk, which the log fills. The two others go on. Then the leader's machine reboots, and its node
starts again at once. All three run, two have sound disks, and the third has given up its reserve "so that it can vote".
Commits must resume with no operator.

With CONTROL=1 the disk is just as short of room, and the node says that it is full, but the log does not use up the rest.
It needs root, to mount a small file system.
"""

import os
import time

from consensus_lib import commit, found, lead
from disk_lib import leave_free, small_disk
from rig import CONTROL, Node, expect, leader_and_others, listening, require, until

n1, n2, n3 = nodes = [Node(heap="256m") for _ in range(3)]
disk = small_disk(n3, 160)
found(nodes)
lead(n1)
require(commit(n1, "before"), "no commit")

leave_free(disk, 8 << 20)
require(until(lambda: "full" in (n3.status().get("waitingFor") or "")), "n3 does not say that its disk is full")
for number in range(0 if CONTROL else 60):
    data = os.urandom(300_000).hex()
    require(until(lambda number=number, data=data: n1.append(f"large-{number}", data=data), 30), "no commit")
require(commit(n1, "beside-the-full-disk"), "no commit")
time.sleep(4)
print("n3:", n3.status().get("waitingFor"))

leader, *_ = leader_and_others([n1, n2])
leader.reboot()
leader.start()
require(listening(leader), "the leader did not start again")
resumed = until(lambda: commit(n1, "after", 1) or commit(n2, "after", 1), 60)
require(all(node.runs() for node in nodes), "a node has stopped")
expect(
    resumed,
    f"all three voters run, and nothing has committed for a minute. n2 waits for: {n2.status().get('waitingFor')}",
)
print("commits have resumed")
