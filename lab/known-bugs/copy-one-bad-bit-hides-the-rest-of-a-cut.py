"""If something in a copy in `cut/` is damaged, `kestrel salvage` prints all the rest (docs/salvage.md).

A leader writes an append only once a second voter has checked it. So this cluster has five, and one follower outlives the
majority. The leader copies its uncommitted batches to `cut/` when it gives way, and one bit then flips in the length before the
first. With CONTROL=1 the bit flips within the first batch.
"""

import threading
import time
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

leader, checker, *majority = leader_and_others(cluster(5, "--election-timeout-ms", 3000, heap="256m"))
require(all(leader.append(f"early-{number}") for number in range(20)), "a sale failed")
for node in majority:
    node.kill()
for number in range(6):
    threading.Thread(target=leader.append, args=(f"late-{number}", 3)).start()
    time.sleep(0.25)
time.sleep(1)
leader.kill()
checker.kill()

for node in majority:
    node.start()
require(ready(*majority) and until(lambda: majority[0].append("other")), "the others do not go on")
leader.start()
require(ready(leader), "the old leader does not return")
copies = list(Path(leader.data).glob("cut/*"))
require(copies, "nothing was cut")
whole = kestrel("salvage", copies[0]).stdout.splitlines()
require(len(whole) >= 3, f"the copy has only {len(whole)} events")

spoil(copies[0], len(b"kestrel cut 1\n") + (40 if CONTROL else 3))
salvage = kestrel("salvage", copies[0])
printed = len(salvage.stdout.splitlines())
expect(printed >= len(whole) - 1, f"salvage printed {printed} of {len(whole)} events: {salvage.stderr.strip()}")
