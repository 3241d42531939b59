# A few garbled answers ended a copy from a sound archive

**Found by** `ArchiveCatchUpTest.anEmptyReplicaCopiesFromTheArchiveAndFromAVoterIfThatIsDamaged`, in a full run of CI while
the host took nearly half of the machine's time.

**How it showed.** The bucket garbled one answer in twenty. The replica gave the archive up, and copied from a voter.

**Cause.** Answers whose damage changes count as a failure of the store, which is tried for a time and at least twice. A copy
gives it one second. On a slow machine that was two or three tries, where damage that stays the same gets ten.

**Fix.** Garbled answers get ten tries, however long they take.

**Test.** `DamageOnTheWayTest.aFewAreTriedAgainHoweverSlowlyTheyCome`.
