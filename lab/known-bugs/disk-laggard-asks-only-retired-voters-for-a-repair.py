"""Damage is repaired from any voter, with or without a leader.

n1 is down while the two other founders are replaced, one after the other. One bit of an entry near the end of its log is flipped.
It starts with the same command as ever. Today's voters run and call it. It must fetch that entry from them, and catch up.

With CONTROL=1 no bit is flipped.
"""

import itertools
import struct
import threading
import time

from disk_lib import BATCH, HEADER, fill, flip, read, records, segments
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

n1, n2, n3 = voters = cluster(3, heap="256m")
fill(n1, 5)

# A checkpoint is written once a second, so under load the last entries lie beyond it.
load = [
    threading.Thread(target=lambda t=t: all(n1.append(f"load-{t}-{i}", data="x" * 200) for i in itertools.count()))
    for t in range(4)
]
for thread in load:
    thread.start()
time.sleep(3.5)
n1.kill()
last = records(*segments(n1))[-1]
synced = struct.unpack(">q", read(last.file, last.offset + 16, 8))[
    0
]  # a later entry could pass for an unfinished write
entry = next(record for record in records(*segments(n1)) if record.index == synced)
require(entry.kind == BATCH, "the last appends are not in its log")
if not CONTROL:
    flip(entry.file, entry.offset + HEADER + entry.payload_bytes - 5)

for old in (n2, n3):
    new = Node(heap="256m")
    new.voters = n1.voters
    new.start()
    require(
        listening(new)
        and kestrel("member", "replace", old.id, new.id, new.peer, "--connect", old.grpc).returncode == 0,
        f"{old.id} was not replaced",
    )
    old.wipe()
    voters[voters.index(old)] = new
require(ready(*voters[1:]), "the others do not serve")

n1.start()
require(listening(n1), "n1 did not start")
require(n1.status()["details"]["bootIndex"] < entry.index, "a checkpoint came just before the kill")
until(lambda: not n1.runs() or n1.status().get("ready"), 90)
expect(
    n1.status().get("ready"),
    f"after 90 s it is not ready, while two voters have the entry: {n1.status().get('waitingFor')}",
)
expect(until(lambda: n1.events() and n1.events() == voters[1].events(), 15), "it does not serve the log")
print("it has caught up")
