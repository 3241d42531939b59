# After a vouch, a Java append that had lost its seat never got an answer

**Found by** CI: `RejoinTest.afterAPowerCutThatTakesAMachine…` and `NewHistoryTest.afterATrueVouchUnderLoad…` failed together, each with the
second of two rivals Unknown after two minutes. It came with `b9f48887`. The first of them failed in all three runs since.

**Cause.** Both rivals were under way, and the second named the first as its predecessor. In the new history the client keeps the order itself
until it hears from the leader, so the first went in a convoy, with no number. The second then lost its place, as a sure loser. But the order
of its last attempt was a field of the call, and stayed. The leader waited for a number that it would never hear, and refused every attempt.
`Convoy.setSureLosersFree` had the same fault.

**A wrong guess.** The reason, "the deadline passed", is a node's, so I first looked for a node that held the append. It was only the last
attempt, which had a millisecond left.

**Fix.** The order is a field of the place, and goes with it.

**Test.** `TagOrderTest.aRivalThatLosesInAConvoyNoLongerNamesTheWinner` forces the case, and failed before.
