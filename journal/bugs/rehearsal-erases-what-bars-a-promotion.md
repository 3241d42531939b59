# A rehearsal erased the mark of a history that was given up

**Found by** an independent check of promotion.

**How it showed.** A restore had left a replica behind. After `promote --rehearsal` on its folder, a promotion in earnest needed no `--revive`, and a seat was sold twice.

**Cause.** A rehearsal skips the check of that mark, but removed it like any promotion.

**Fix.** Only a promotion in earnest removes it. By reading, the check for a day's silence had the same flaw: taking a later history from the archive rewrote the
file whose time it goes by. That time is now kept.

**Test.** `DamagedPromotionTest` rehearses on a replica that was left behind, and `ReplicaRecordTest` has the time. Both were seen to fail.

**Cost.** A cluster that is founded on such a rehearsal keeps an empty file that it does not read.
