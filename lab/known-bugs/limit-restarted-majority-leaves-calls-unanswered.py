"""A client appends at 70% of the rate that the cluster has just reached. Two of three voters are killed, and start again at once.
The outage is far shorter than the calls' timeout, so every call must get a final answer. With CONTROL=1 nothing is killed."""

from client_lib import run_java
from rig import CONTROL, cluster, expect

nodes = cluster(3)


def restart():
    for node in [] if CONTROL else nodes[:2]:
        node.kill()
        node.start()


addresses = nodes[0].status()["history"] + "@" + ",".join(node.grpc for node in nodes)
facts = run_java(__file__, addresses, steps=[("loaded", restart)])
expect(facts["with no final answer"] == "0", f"{facts['with no final answer']} calls got no final answer")
