# A change of a rule was called doubtful, though it was never sent

**Found by** `TwoLocalClustersTest.aClientsRulesAndQuestionsGoOnlyToItsOwnCluster`, once, on busy cores. `setRule` at another
cluster said "may or may not take effect", where it should be Invalid.

**A wrong guess** was that a status had timed out in `Strays`. No wait is needed.

**Cause.** Since cursors, a client that is given a history first asks for a status, to learn the ancestors. `Admin` counted the
attempt as sent before that step. If the stranger's status came before its refusal of `LineageSearch`'s read, the attempt failed
as unavailable, and the refusal at the next one could no longer settle it.

**Fix.** An attempt counts as sent when its request is made, just as it leaves.

**Test.** `RuleChangeTest.anAttemptThatEndsBeforeTheChangeIsSentLeavesNoDoubt` holds the refusal back. It failed with the same words.
