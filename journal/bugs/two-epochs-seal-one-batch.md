# A sale and its resend were both told that they had written it

**Found by** `AppendPathSimulationTest`, at seed 18, after an unrelated change had moved its timings.

**Cause.** A hand-over fails, and the leader begins a new epoch of the same term while a batch is in flight. The resend of that batch's one append is judged in the new epoch, within
the same millisecond, or while the log's time is ahead of the clock. Its batch then has the same bytes and the same hash. The log writes the first and skips the second, but both
epochs saw the head that they had expected. So both calls heard Committed at the same position, and neither was marked as a duplicate. Nothing was written twice. The code was
older than the rebuilt path.

**Fix.** `Epochs.onBatch` lets only one epoch take an applied batch for its own, the earlier first, and none a batch that was skipped. The later epoch starts again, and its calls are Unknown.

**Test.** `EndedEpochTest.ofTwoEpochsThatSealTheSameBatchOnlyTheFirstSaysThatItWroteIt`, which was seen to fail without the fix.
