"""After a restore or an accepted loss, a node of the old history is not ready. A Java client that has such a node among its
addresses, beside a healthy cluster, must use the cluster. It must not pin the history of a node that is not ready, and one
that is pinned to the new history must not take that node's Invalid for the cluster's answer.

The list has the cluster's id. The restore keeps that id, so that it does not tell the stale node from the others.
"""

import json

from client_lib import back_up, lone_node, restore, run_java
from rig import Node, expect, kestrel, ready, require, until

voter = lone_node()
replica = Node("--replica-of", voter.peer)
replica.start()
require(voter.append("First") and ready(replica), "no replica")
cluster_id = json.loads(kestrel("status", "--json", "--connect", voter.grpc).stdout)["connect"].partition("@")[0]
back_up(voter)
restore(voter, "--parent-dead", "--keep-rules")
require(until(lambda: replica.status().get("ready") is False), "the replica does not say that it is not ready")
facts = run_java(__file__, f"{cluster_id}@{voter.grpc},{replica.grpc}", voter.status()["history"])
pinned = "of 20 clients pinned to the new history"
expect(facts["of 20 new clients, unusable for good"] == "0", "new clients have pinned the old history")
expect(facts[f"{pinned}, with an append that failed"] == "0", "one stale node made appends Invalid")
expect(facts[f"{pinned}, with a subscription that ended"] == "0", "one stale node ended subscriptions")
