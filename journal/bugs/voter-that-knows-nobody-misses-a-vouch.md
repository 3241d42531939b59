# A voter that missed a vouch and the replacement of the others never rejoined

**Found by** an independent check of vouches, on real processes.

**How it showed.** While n3 was down, n1 and n2 were vouched for, and then replaced. n3 returned on its own disk and waited for those two for ever, though the leader called it.

**Cause.** A voter learnt of a later history only by asking the nodes that it knew, or from a voter with no leader, which asks it. The leader's calls were refused for their history, and forgotten.

**Fix.** The network notes the voters of this cluster's name that it refuses for their history. A voter with no leader asks those too. An answer counts only if its history has committed
and has taken over this one's log, so a restored or unrelated cluster changes nothing. The rules for entering that history are as before.

Taking them for callers would have been less code. But a caller cannot make a voter set aside an end that never committed, which a crashed leader usually has.

**Test.** `VouchTest.aVoterThatWasAwayFollowsAlsoIfAllThatItKnewHaveBeenReplacedSince`, with and without such an end. Both were seen to fail.

**Cost.** A voter with no leader makes up to five small calls a second to each such node.

An independent check of this fix found that a voter with commits which the new history lacks still only waited for the two that were gone, which invites emptying it. A node that it does not know
may not stop it, so its status now gives the advice with which it would have exited. `HistoryTest.andSaysSoIfAllThatItKnewHaveBeenReplacedSince` was seen to fail.
