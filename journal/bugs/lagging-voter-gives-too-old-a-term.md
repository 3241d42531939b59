# A lagging voter gave a client too old a term

**Found by** an independent check of [the fix for false vouches](false-vouch-lets-an-old-after-pass.md) (`lagging-voter-gives-a-wrong-term-so-a-true-vouch-stops-clients`).

**How it showed.** A client sold through a voter that was a term behind. After a true vouch, which kept all its sales, it was stopped with `OTHER_HISTORY`. By the same
mistake a false vouch could have kept other entries of that old term at those positions, and let the client carry on.

**Cause.** A forwarded append's positions are the leader's, but `applied_term` was that of the last batch which the forwarding node had applied.

**Fix.** The verdicts end with the leader's term, and a node gives the highest that it has applied or heard of. A later term's committed entry lies after every earlier
position, so that is true for its reads too. Replicas pass it down the tree. A node restarts into a new history, and so forgets it.

| Option, weighed by argument | Verdict |
|---|---|
| Answer only once the node has applied the position | A lagging node would hold up every sale. |
| The node's current Raft term | It can be behind the leader's too, or be that of an election which committed nothing. |
| A new peer service | A node learns a peer's protocol only once it has connected, which its first bundle does. |
| **A last record that looks like a repeated answer** | Chosen. The previous release ignores it, so nothing need be agreed. |

**Test.** `FrontsTest.aFrontThatLagsGivesTheTermOfTheLeadersAnswer`.

**Cost.** 20 bytes in each reply to a bundle.

**Under a leader of the previous release,** whose verdicts have no term, a node now answers only once it has applied their positions. That adds its lag to each
forwarded append, until the leader is upgraded. `FrontsTest.ifTheLeaderGivesNoTermTheFrontAnswersOnceItHasApplied` was seen to fail without it.
