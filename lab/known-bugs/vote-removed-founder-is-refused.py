"""Only one founder of a cluster of more than three can be removed and added again under its id. In a69ddc4f each could (P65)."""
from rig import *

leader, first, second, _ = leader_and_others(cluster(4, heap="256m"))
for node, check in ((first, require), (second, expect)):
    require(kestrel("member", "remove", node.id, "--connect", leader.grpc).returncode == 0, "not removed")
    done = kestrel("member", "add", node.id, node.peer, "--connect", leader.grpc)
    check(done.returncode == 0, done.stderr)
