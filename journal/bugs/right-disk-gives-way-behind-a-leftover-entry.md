# A right disk gave way when the wrong ones had kept a leftover entry

**What happened.** A voter keeps its log against the majority if their leader had a later term and still lacked its commits. It compared only
the first entry of each side of the fork. If the rolled-back disks ended in an uncommitted entry that the right ones had replaced, their side began
with an *earlier* term. The right disk then took itself for the fork, and set its events aside. It kept a copy, but the cluster went on without them.

**How it was found.** `RightDiskTest.andOnceItHasSaidSoItKeepsThemThroughAReboot` failed once in the suite. Its snapshots are taken just after the
founding, and the anchor of the entry chain is now committed at about that moment, so they can differ by one entry. That this caused the one failure is inferred: its own output was not kept.

**Fix.** `LostCommits` skips the leftovers of the last common leader, and compares the term of the first entry after them.

**A wrong first fix** compared the terms at the last committed entry. A true fork with a high term forces an election when it returns, so the majority's
later entries soon have a later term, and the fork never healed. `butAForkGivesWayOnceTheArchiveBacksTheMajority` showed that in the next run of the suite.

**Test.** `RightDiskTest.alsoIfTheWrongDisksKeptAnEntryThatTheRightOnesHadReplaced` plants that entry. It fails without the fix.
