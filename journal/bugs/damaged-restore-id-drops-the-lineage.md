# A damaged `restore-id` dropped the rules and the ancestors

**Found by** an independent check of promotion. One bit of that file flipped between `promote --rules` and the copying of the folder. `verify --data` called it sound, and `init` founded a cluster with no rule
and no ancestor. A seat sold twice.

**Cause.** The file once held only an id, whose loss is harmless, so a damaged one was taken for an absent one. It now also holds the lineage, which alone says that a folder was promoted.

**Fix.** It has a copy, as the mark beside it has. If neither can be read, no node starts, and the message says to promote or fill the folder again. `verify --data` checks both, and the other files of a promotion.

**Test.** `DamagedRestoreTest.aSoleVoterStillKnowsWhereItsLogCameFrom` and `oneThatNoLongerKnowsDoesNotStartAndFailsItsCheck`. Both were seen to fail.

**Left.** A restored folder from which both files were deleted looks like one that an early release filled, and founds a cluster with no ancestors.
