"""A message waits for earlier ones on each of its order keys (docs/consumers.md), and a Java worker's handler "is called on several
threads at once, but never for two messages with an order key in common" (`ConsumerWorker.Handler`).

One worker handles a fan's sale and then her refund. Its first call for the sale takes 10 s, well within the 30 s that it has.
Meanwhile the leader is stopped politely, as in a rolling restart. The worker may see the sale again, but the refund must not be
handled while it is still at the sale. CONTROL=1 stops no node."""

from client_lib import run_java
from rig import CONTROL, cluster, expect, leader_and_others, require

nodes = cluster(3)
leader = leader_and_others(nodes)[0]
facts = run_java(
    __file__, ",".join(node.grpc for node in nodes), steps=[("handling", lambda: CONTROL or leader.stop())]
)
require("SeatRefunded" in facts["effects"], "the refund was not handled")
expect(
    facts["most at once"] == "1" and facts["effects"].endswith("SeatRefunded]"),
    f"one worker ran {facts['most at once']} handlers for one fan at once, whose effects came in the order {facts['effects']}",
)
