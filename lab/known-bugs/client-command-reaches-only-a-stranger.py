"""All three voters are down, and a node of another cluster has one of their addresses. A command that is given the three
addresses cannot name the history that it means, and sets its rule in the other cluster."""
from rig import *

nodes = cluster(3)
for node in nodes:
    node.kill()
stranger = Node()
stranger.grpc = nodes[0].grpc
stranger.voters = f"{stranger.id}={stranger.peer}"
stranger.start()
require(listening(stranger) and kestrel("init", "--connect", stranger.grpc).returncode == 0 and ready(stranger), "no stranger")
done = kestrel("rule", "set", "once", "--tag", "seat:A1", "--taken", "SeatSold", "--at-most", 1,
               "--connect", ",".join(node.grpc for node in nodes))
expect(done.returncode != 0, "a rule was reported set while every voter was down")
