"""After the documented reset, "an event counts as a replay if the processor had seen it: it lies neither beyond `old` nor beyond the
fork point" (docs/integrations.md).

One voter is down. The power fails just after a sale, the leader never returns, and the operator vouches truly.
Nothing is lost. The processor is reset as the guide says. With CONTROL=1 all voters are up until then. Needs Maven and PostgreSQL."""

import json
import time

from axon_lib import with_axon
from rig import (
    BASE_PORT,
    CONTROL,
    cluster,
    expect,
    kestrel,
    leader_and_others,
    listening,
    ready,
    require,
    until,
)
from views_lib import Postgres, facts_in, log_of, sell, start_java

path, nodes, database = with_axon(__file__), cluster(3), Postgres(BASE_PORT + 20)
leader, follower, third = leader_and_others(nodes)
processor = lambda log, node, mode: start_java(log, path, "Main", node.grpc, database.url, mode)
handled = lambda log: facts_in(log_of(log))
token = lambda: json.loads(
    database.rows("SELECT convert_from(token, 'UTF8') FROM tokenentry WHERE processorname = 'tickets'")[0][0]
)


def power_cut():
    for node in nodes:
        node.process.kill()
    for node in nodes:
        node.reboot()


def vouch(*left):
    for node in left:
        node.start()
    require(
        listening(*left)
        and until(lambda: kestrel("member", "vouch", "--all", "--connect", left[0].grpc).returncode == 0, 60)
        and ready(*left),
        "no vouch",
    )


first = processor("before", leader, "run")
sell(leader, ("SeatSold", ["seat:0"], "0"))
require(until(lambda: handled("before"), 120), f"the processor did not start: {log_of('before')[-2000:]}")
if not CONTROL:
    third.reboot()
for n in range(1, 31):
    sell(leader, ("SeatSold", [f"seat:{n}"], str(n)))
    began = time.time()
    while str(n) not in handled("before") and time.time() < began + 20:
        time.sleep(0.001)
power_cut()
require(until(lambda: token().get("globalIndex") == 31, 20), "the token was not stored")
first.kill()
vouch(follower, third)
ancestor = follower.status()["ancestors"][0]
print("the token:", token(), "\nthe ancestor:", ancestor)
require(len(follower.events()) == 31, "the vouch lost a sale")

processor("after", follower, "reset")
sell(follower, ("SeatSold", ["seat:new"], "new"))
require(until(lambda: handled("after").get("new") == "sent", 90), f"the reset failed: {log_of('after')[-2000:]}")
twice = [seat for seat in handled("before") if handled("after")[seat] == "sent"]
expect(
    not twice,
    f"the tickets of seats {twice} were sent again, though they lie neither beyond the old token nor beyond the fork point",
)
