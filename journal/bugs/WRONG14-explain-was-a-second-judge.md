# `explain` was a second judge

**Found by** an independent check of scopes, and one of the commit path (`scope-explain-ignores-follow-up-and-receipt`,
`commit-explain-ignores-receipts-and-follow-ups`).

**How it showed.** It said "committed" for an ended receipt, and "duplicate" for a key with another follow-up. It did
not check the scope of `unless`.

**Cause.** The gateway had its own copy of the order of checks, of the comparison of duplicates and of the check of
scope.

**Fix.** `DryRuns` puts the append through a `Sequencer` of its own on a fresh view, and through `Duplicates`, which the
commit path uses too. The leader says whether a receipt holds. The gateway only adds the figures of each check, since
the sequencer stops at the first that fails. Whether each figure `holds` is still worked out there, and `ExplainTest`
compares that with the store's reason.

**Test.** `ExplainTest.aFollowUpIsPartOfItsKeysContent` and a row of `ScopeMatrixTest` failed without the fix.
`aReceiptIsJudgedBeforeTheConditionAndIsNotUsedUp` was written after it.

**Cost.** Balances are counted twice. Explaining an `ack` needs the leader, and is Refused until an upgrade is complete.
