"""In the Java client "calls that share a tag keep their order" (docs/client.md: Flow control). One thread makes asynchronous
appends on one seat's tag, in a healthy cluster. They must lie in the log in the order of the calls: first a hold with 100 KB
of data and then its release, and then a thousand small appends on each of three clients.

CONTROL=1 waits for each answer before the next call."""

from client_lib import run_java
from rig import CONTROL, cluster, expect, require

facts = run_java(__file__, cluster(3)[0].grpc, CONTROL)
require(facts["not committed"] == "0", "the cluster was not healthy")
expect(
    facts["releases before their hold"] == "0" and facts["small appends before the one that was called earlier"] == "0",
    "appends that share a tag committed in another order than they were called in",
)
