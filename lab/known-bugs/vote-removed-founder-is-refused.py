"""A founder that was removed from a cluster of more than three cannot be added again under its id, as it could in a69ddc4f (P65)."""
from rig import *

leader, removed, *_ = leader_and_others(cluster(4, heap="256m"))
require(kestrel("member", "remove", removed.id, "--connect", leader.grpc).returncode == 0, "not removed")
done = kestrel("member", "add", removed.id, removed.peer, "--connect", leader.grpc)
expect(done.returncode == 0, done.stderr)
