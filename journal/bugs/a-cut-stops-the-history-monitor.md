# A cut of the log stopped a voter that was comparing histories

**Found by** `DamageMatrixTest`, which failed now and then.

**How it showed.** A voter ended with a `NoSuchElementException` from `HistoryMonitor`.

**Cause.** That thread reads the log's last index, and then the entry there. A leader can cut the log in between.

**Fix.** The round is dropped, and the next one reads the end again.

**Test.** `HistoryMonitorTest.aCutWhileItReadsTheEndOfTheLogCostsOnlyThatRound` cuts a real log between the two reads. It was seen to fail without the fix.
