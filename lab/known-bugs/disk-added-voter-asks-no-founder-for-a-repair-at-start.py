"""One flipped bit on one voter must heal by itself, also on a voter that was added later.

A new node is started as docs/membership.md says, with the cluster's name and a new id, and replaces a founder. Later it is killed,
and the header of an entry near the end of its log is damaged: the one that its checkpoint names. Started with the same command as
ever, it must fetch that entry from the two other voters, which run.

With CONTROL=1 the new node also has a --voters that names the founders.
"""

import time

from disk_lib import fill, flip, last_words, records, segments
from rig import (
    CONTROL,
    Node,
    cluster,
    expect,
    kestrel,
    listening,
    ready,
    require,
    until,
)

n1, n2, n3 = cluster(3, heap="256m")
n4 = Node(heap="256m")
if CONTROL:
    n4.voters = n1.voters
else:
    n4.options += ["--seal-dir", n4.seals]
n4.start()
require(
    listening(n4) and kestrel("member", "replace", n3.id, n4.id, n4.peer, "--connect", n1.grpc).returncode == 0,
    "n4 was not added",
)
n3.wipe()
require(ready(n1, n2, n4), "n4 is not ready")
fill(n4, 5)

# A checkpoint follows the first append after a pause, and the next is written a second later.
time.sleep(3)
fill(n4, 1, "checkpointed")
time.sleep(0.4)
entry = records(*segments(n4))[-1]
fill(n4, 1, "last")
time.sleep(0.1)
n4.kill()
require(records(*segments(n4))[-1].index > entry.index, "the last append is not in its log")

flip(entry.file, entry.offset + 30)
for _ in range(3):
    n4.start()
    until(lambda: not n4.runs() or n4.status().get("ready"), 45)
    if n4.runs():
        break
require(ready(n1, n2), "the other voters do not serve")
expect(n4.runs(), f"three starts have failed, while two other voters have the entry: {last_words(n4, 1)}")
expect(until(lambda: n4.events() and n4.events() == n1.events(), 15), "it does not serve the log")
print("it repaired its log")
