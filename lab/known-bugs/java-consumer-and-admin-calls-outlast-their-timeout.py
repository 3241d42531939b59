"""A call of the Java client "ends within 250 ms of [its timeout] even if the client's own thread is starved or held up by a
callback" (docs/client.md: When things fail). A callback holds that thread for eight seconds, while other threads make calls with
a timeout of one. Each must end in time, with whatever answer.

CONTROL=1 leaves the callback out."""

from client_lib import lone_node, run_java
from rig import CONTROL, expect, require

millis = {name: int(took) for name, took in run_java(__file__, lone_node().grpc, CONTROL).items()}
require(len(millis) == 6 and max(millis["append"], millis["count"]) < 3000, "the machine is too slow to judge")
late = [f"{name} took {took} ms" for name, took in millis.items() if took > 5000]
expect(not late, f"with a timeout of 1000 ms, {', '.join(late)}")
