"""Bad input "gets Invalid, changes nothing and harms no other request" (docs/guarantees.md). A Java client sends many callers'
requests in one message. One caller's clause has null for its `after`, as a map gives for an entry that it lacks. That call may
throw or be Invalid, but the sound appends beside it must commit, since the cluster is healthy.

CONTROL=1 gives that clause a position."""

from client_lib import lone_node, run_java
from rig import CONTROL, expect

facts = run_java(__file__, lone_node().grpc, CONTROL)
expect(
    facts["sound appends that did not commit"] == "0",
    "one caller's null position made other callers wait out their timeout",
)
