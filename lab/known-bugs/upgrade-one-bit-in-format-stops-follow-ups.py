"""The entry format never falls (docs/upgrading.md), a damaged small file is written again (docs/healing.md), and a follow-up fires when
it is due (docs/follow-ups.md).

Three voters write format 4, and a seat is held for 20 seconds. n3 dies. n1 is restarted, and one bit of its file `format` has flipped.
It is elected. It must still write format 4: the hold must be released, and an append with a deadline must commit. n2 has a long election
timeout, only so that n1 surely wins.

With CONTROL=1 no bit flips.
"""

import os
import time

from consensus_lib import found, lead, names, standing
from disk_lib import flip
from rig import CONTROL, Node, expect, leader_and_others, ready, require, until
from upgrade_lib import detail

n1, n2, n3 = nodes = found([Node(heap="256m"), Node("--election-timeout-ms", 10000, heap="256m"), Node(heap="256m")])
lead(n1)
require(
    until(lambda: all((detail(node, "healing") or {}).get("anchored") for node in nodes)), "the cluster has not settled"
)
before = detail(n1, "entryFormat")
n3.kill()
hold = {
    "key": "hold",
    "events": [{"type": "SeatHeld", "tags": ["seat:A1"]}],
    "followUp": {"afterMillis": 20000, "events": [{"type": "SeatReleased", "tags": ["seat:A1"]}]},
}
held = n1.call("/v1/append", hold)
require(held[0] == 200, f"no hold: {held}")
due = time.time() + 20
time.sleep(3)  # a checkpoint
n2.stop(), n1.stop()
if not CONTROL:
    flip(f"{n1.data}/format", os.path.getsize(f"{n1.data}/format") - 1)
n1.start()
require(until(lambda: standing(n1)), "n1 did not start")
n2.start()
require(ready(n1, n2), "n1 and n2 do not serve")
leader = leader_and_others([n1, n2])[0]

released = until(lambda: "SeatReleased" in (names(n2) or []), max(0, due - time.time()) + 20)
status, answer = n2.call(
    "/v1/append", {"key": "paid", "events": [{"type": "Paid"}], "notAfter": "2999-01-01T00:00:00Z"}
)
formats = {node.id: detail(node, "entryFormat") for node in (n1, n2)}
print(f"{leader.id} leads; formats {formats}; hold released: {released}; an append with a deadline: {status} {answer}")
expect(
    released and status == 200 and set(formats.values()) == {before},
    f"the format was {before} and is now {formats}, the hold is {'' if released else 'not '}released, and a deadline gets {status}",
)
