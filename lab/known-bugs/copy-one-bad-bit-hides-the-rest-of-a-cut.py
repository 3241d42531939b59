"""If something in a copy in `cut/` is damaged, `kestrel salvage` prints all the rest (docs/recovery.md).

A leader writes an append only once a second voter has checked it. So this cluster has five, and one follower outlives the
majority. That is frozen, and not killed, so that the leader does not learn of it before its time. The leader copies its uncommitted
batches to `cut/` when it gives way, and one bit then flips in the length before the first. With CONTROL=1 the bit flips within the first batch.
"""

import threading
from pathlib import Path

from promote_lib import spoil
from rig import (
    CONTROL,
    cluster,
    expect,
    kestrel,
    leader_and_others,
    ready,
    require,
    until,
)

leader, checker, *majority = leader_and_others(cluster(5, "--election-timeout-ms", 8000, heap="256m"))
require(all(leader.append(f"early-{number}") for number in range(20)), "a sale failed")


def entries():
    return leader.status()["details"]["lastIndex"]


def write_a_batch(key):
    before = entries()
    threading.Thread(target=leader.append, args=(key, 10), daemon=True).start()
    require(until(lambda: entries() > before, 5), f"the leader did not write {key}")


for node in majority:
    node.freeze()
for number in range(4):
    write_a_batch(f"late-{number}")
for node in leader, checker, *majority:
    node.kill()

for node in majority:
    node.start()
require(ready(*majority) and until(lambda: majority[0].append("other")), "the others do not go on")
leader.start()
require(ready(leader), "the old leader does not return")
# The copy is renamed once the node has caught up.
require(until(lambda: list(Path(leader.data).glob("cut/*.kept"))), "nothing was cut")
copies = list(Path(leader.data).glob("cut/*.kept"))
whole = kestrel("salvage", copies[0]).stdout.splitlines()
require(len(whole) >= 3, f"the copy has only {len(whole)} events")

spoil(copies[0], len(b"kestrel cut 1\n") + (40 if CONTROL else 3))
salvage = kestrel("salvage", copies[0])
printed = len(salvage.stdout.splitlines())
expect(printed >= len(whole) - 1, f"salvage printed {printed} of {len(whole)} events: {salvage.stderr.strip()}")
