"""A small replica drops the oldest segments that the archive lists, and one that falls behind heals by itself (docs/replicas.md).

The voter has the segments of a production node, 128 MiB. The replica keeps 20 MB, on a disk of 170 MiB. It is stopped while 140 MiB are
appended and archived, and is then started again. The archive has every entry, so the replica must drop as it goes, and become ready.
With CONTROL=1 it is not stopped. Needs root, for the small disk.
"""

from promote_lib import SmallDisk, archived, bulk, folder
from rig import CONTROL, Node, cluster, expect, ready, require, until

archive = folder("archive")
(voter,) = cluster(1, "--archive", archive, "--archive-interval-ms", 500, "--segment-mib", 128)
disk = SmallDisk("small", 170)
replica = Node("--replica-of", voter.peer, "--archive", archive, "--keep-local", "20MB", heap="60m")
replica.data = f"{disk.point}/replica"
replica.start()
require(ready(replica), "the replica is not ready")
head = bulk(voter, 10)
require(until(lambda: replica.status().get("head") == head), "the replica lags")
if not CONTROL:
    replica.stop()
for _ in range(14):
    head = bulk(voter, 10, 1024)
    require(not CONTROL or until(lambda head=head: replica.status().get("head") == head), "the replica lags")
require(until(lambda: archived(voter) == head), "the archive lags")
if not CONTROL:
    replica.start()

caught_up = until(lambda: replica.status().get("head") == head and replica.status().get("ready"), 60)
status = replica.status()
expect(
    caught_up,
    f"after 60 s the replica is at {status.get('head')} of {head}, and has dropped nothing, though the archive has it all: "
    f"{status.get('details', {}).get('localLog')}. It says: {status.get('waitingFor')}",
)
