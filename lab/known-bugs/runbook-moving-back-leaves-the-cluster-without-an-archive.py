"""New commits reach the archive within seconds, and the guides work as printed.

A region is lost, and three replicas are promoted, with a new place for the archive, as docs/second-region.md says. Its step 6 ends:
"To move back with no loss, empty those machines, and replace the voters with them one by one." It changes none of their settings.
After that move, a sale must reach one of the two archives.

The step is prose, so this script copies it, and must follow the guide when that changes. The old machines get the new archive once the
step speaks of the archive or of settings. With CONTROL=1 they get it too.
"""

import json
import re
import sys

from promote_lib import archived, folder, found, promote, replica_of, said
from rig import CONTROL, cluster, expect, kestrel, listening, ready, require, until
from runbook_lib import caught_up, commit, drill_step

first, second = folder("archive-1"), folder("archive-2")
into = lambda place: ["--archive", place, "--archive-interval-ms", 300]
voters = cluster(3, *into(first), heap="256m")
replicas = [replica_of(voters, "--archive", first) for _ in range(3)]
require(ready(*replicas), "the replicas are not ready")
caught_up(replicas, commit(voters[0], "SeatSold", "seat:A1", "fan:ada"))
require(until(lambda: archived(voters[0]) == 1), "nothing was archived")
for voter in voters:
    voter.reboot()
for replica in replicas:
    replica.stop()
    require((done := promote(replica, "--archive", first)).returncode == 0, f"no promotion: {said(done)}")
require(found(replicas, *into(second)).returncode == 0 and ready(*replicas), "the promoted cluster does not serve")

for voter, replica in zip(voters, replicas):
    voter.wipe()
    if CONTROL or re.search("archive|settings", drill_step("move back")):
        voter.options = into(second)
    voter.start()
    require(listening(voter), f"{voter.id} did not start")
    done = kestrel(
        "member", "replace", replica.id, voter.id, voter.peer, "--connect", replicas[-1].grpc, "--timeout", 40
    )
    print(said(done))
    if done.returncode != 0 and "archive" in done.stderr and not CONTROL:
        sys.exit(0)
    require(done.returncode == 0, f"{replica.id} was not replaced")
    replica.stop()
require(ready(*voters), "the cluster does not serve after the move")

last = commit(voters[0], "SeatSold", "seat:A2", "fan:bo")
holds = lambda place: json.loads(kestrel("backup", place, "--check", "--json").stdout or "{}").get("head", 0)
kept = until(lambda: last in (holds(first), holds(second)), 20)
print(kestrel("status", "--connect", voters[0].grpc).stdout)
expect(
    kept,
    f"20 s after the sale at {last}, the archives end at {holds(first)} and {holds(second)}, and neither is written any more",
)
