# `promote --through` dropped the last rule and closed key

**Found** by an independent check of the runbooks, on real processes. A cancelled order committed, and a stopped show sold, though the
archive had both records intact.

**Cause.** The promotion stopped reading at the event that was named. Records take no position, and those after it were left behind.

**Fix.** Like a restore, it reads on until the next event, or until damage.

**Test.** `DamagedPromotionTest.throughAPositionItKeepsTheRecordsThatFollowThatEvent`.
