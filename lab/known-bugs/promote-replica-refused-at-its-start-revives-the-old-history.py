"""A replica that a restore left behind is refused by `promote` (docs/second-region.md, Other cases; LOSS5).

The cluster is restored with --parent-dead, and sells the seat whose first sale the restore gave up. The read replica was stopped
for the restore, as the runbook says, and is started again on its old folder. It sees the voters' new history, says so, and exits.
Then the voters are lost. `promote` must refuse that folder, as it does if the replica learnt the same thing while it ran.
With CONTROL=1 the replica runs through the restore.
"""

from promote_lib import folder, found, promote, replica_of, said
from rig import CONTROL, cluster, expect, kestrel, ready, require, until
from runbook_lib import address_list, caught_up, commit, restore_on, send

(voter,) = cluster(1, heap="256m")
replica = replica_of([voter])
require(
    voter.call("/v1/rules/once", {"tagPrefix": "seat:", "taken": ["SeatSold"], "atMost": 1}, method="PUT")[0] == 200,
    "no rule",
)
commit(voter, "SeatSold", "seat:A0", "fan:zoe")
require(kestrel("backup", folder("backup"), "--connect", voter.grpc).returncode == 0, "no backup")
caught_up([replica], commit(voter, "SeatSold", "seat:A1", "fan:ada"))
if not CONTROL:
    replica.stop()
restore_on([voter], folder("backup"), "--parent-dead")
require(found([voter]).returncode == 0 and ready(voter), "no restored cluster")
commit(voter, "SeatSold", "seat:A1", "fan:bo")
commit(voter, "SeatSold", "seat:A2", "fan:bo")
cluster_id = address_list(voter).split("@")[0]
if CONTROL:
    require(until(lambda: "history" in str(replica.status().get("waitingFor"))), "the replica has not noticed")
else:
    replica.start()
    require(
        until(lambda: not replica.runs() or "history" in str(replica.status().get("waitingFor"))),
        "the replica has not noticed",
    )
replica.stop()
voter.kill()

done = promote(replica)
print("promote:", said(done))
if done.returncode == 0:
    require(found([replica]).returncode == 0 and ready(replica), "no promoted cluster")
    print("the same cluster id:", address_list(replica).split("@")[0] == cluster_id)
    print("bo's seat A2, for cy:", *send(replica, "SeatSold", "seat:A2", "fan:cy"))
    print("its log:", [event["tags"] for event in replica.events()])
expect(
    done.returncode != 0,
    "promote revived a history that this replica had seen to be given up, with exit code 0 and no warning",
)
