"""When a node answers not even a ping, the Java client "sends everything through other nodes" after 600 ms (docs/client.md: When
things fail). One follower of three is frozen. The client's appends leave it at once, and its workers must too.

Three clients, which take the voters in turn, have a timeout of two minutes, as a batch job might. Each appends ten events a second,
and has a worker for them. No worker may stand still for 15 s. CONTROL=1 freezes no node."""

from client_lib import run_java
from rig import CONTROL, cluster, expect, leader_and_others, require

nodes = cluster(3)
follower = leader_and_others(nodes)[1]
facts = run_java(__file__, nodes[0].grpc, steps=[("working", lambda: CONTROL or follower.freeze())])
require(int(facts["longest wait of an append, in ms"]) < 8000, "the machine is too slow to judge")
expect(
    int(facts["longest pause of a worker, in ms"]) < 15_000,
    "a worker waited on the frozen node, while the other two served",
)
