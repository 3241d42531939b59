"""The console says "healthy" only if every node answers. "A read replica that has gone counts against it for an hour"
(docs/monitoring.md).

Three voters have one read replica. It is killed, and the console says so. Then one follower is restarted, and is given the lead.
The replica is still dead, so no voter's console may say "healthy". Needs Chromium and chromedriver.

With CONTROL=1 the follower is given the lead without a restart.
"""

from consensus_lib import lead
from recipe_lib import Browser
from rig import CONTROL, Node, cluster, expect, leader_and_others, ready, require, until

browser = Browser()
voters = cluster(3, heap="256m")
replica = Node("--replica-of", ",".join(voter.peer for voter in voters), heap="256m")
replica.start()
tree = lambda node: node.status().get("details", {}).get("tree", {})
require(ready(replica) and until(lambda: all(tree(voter).get("replicas") == 1 for voter in voters)), "no read replica")
until(lambda: [tree(voter).get("replicasLately") for voter in voters] == [1] * len(voters), 20)
leader, follower, _ = leader_and_others(voters)
require(until(lambda: browser.console_heading(leader) == "healthy", 30), "the console is not healthy to begin with")

replica.kill()
require(until(lambda: all(tree(voter).get("replicas") == 0 for voter in voters)), "the replica is still counted")
print("with the replica dead:", heading := browser.console_heading(leader))
expect(heading != "healthy", "the console says healthy with a dead read replica")

if not CONTROL:
    follower.stop()
    follower.start()
    require(ready(follower), "the follower is not back")
lead(follower)
require(until(lambda: not any(voter.status()["details"]["warnings"] for voter in voters)), "a voter has a warning")
headings = {voter.id: browser.console_heading(voter) for voter in voters}
print(
    f"once {follower.id} leads: {headings}; replicasLately:",
    {voter.id: tree(voter).get("replicasLately") for voter in voters},
)
expect("healthy" not in headings.values(), f"the only read replica has just died, and the consoles say {headings}")
