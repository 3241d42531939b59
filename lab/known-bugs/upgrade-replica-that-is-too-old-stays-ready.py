"""A node that is too old for its cluster is not ready, and its status names what it needs; or it stops (docs/upgrading.md).

A voter and a read replica are held at format 3, which stands for the previous release. The voter is restarted without that, while the
replica is paused, and the format moves. A seat is sold. The replica can never follow again, so it must stop or say that it is not ready.

With CONTROL=1 the replica is upgraded first, as the guide says, and must follow.
"""

from consensus_lib import commit
from rig import CONTROL, KESTREL, Node, cluster, expect, ready, require, until
from upgrade_lib import at_format, roll_to

(voter,) = cluster(1, "--max-entry-format", 3, heap="256m")
replica = Node("--replica-of", voter.peer, *([] if CONTROL else ["--max-entry-format", 3]), heap="256m")
replica.start()
require(
    commit(voter, "before") and ready(replica) and until(lambda: replica.status().get("head") == 1),
    "the replica does not follow",
)
replica.freeze()  # only so that it is surely not being sent entries as the format moves
voter.options = []
roll_to(KESTREL, voter)
require(at_format(4, voter) and commit(voter, "sold"), "the format did not move")
replica.thaw()

settled = until(
    lambda: not replica.runs() or (state := replica.status()).get("ready") is False or state.get("head") == 2, 40
)
state = replica.status()
status, page = replica.call("/v1/read", {"query": {"items": []}, "consistency": "any"})
print(f"/readyz: {replica.call('/readyz')[0]}; an `any` read: {status}, head {page.get('head')}")
expect(
    settled,
    f"after 40 s the replica has ready: {state.get('ready')} at head {state.get('head')} of 2, and says: {state.get('waitingFor')}",
)
