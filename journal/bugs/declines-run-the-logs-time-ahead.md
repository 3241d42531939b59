# WRONG5. Batches without events ran the log's time ahead

**Found by** independent checks of the commit path and under load, with `commit-declines-run-the-logs-time-ahead` and
`load-declined-appends-run-the-logs-time-ahead`.

**How it showed.** With a short batch interval and many declines, holds were released early, and timely appends were
Declined for their deadlines.

**Cause.** Two heads at one position are ordered by their timestamps, so a batch of no events is stamped at least a
millisecond after the one before. The commit loop could seal several in a millisecond.

**Fix.** `CommitLoop.propose` lets a millisecond of the monotonic clock pass between two such batches. Declines,
abandons, acknowledgements, rule changes and postponed follow-ups all pass there. It does not wait for the wall clock to
pass the log's time, which would stop commits after a step back.

**Test.** `DeclinesTest.batchesWithoutEventsDoNotRunTheLogsTimeAhead` failed without the fix.

**Cost.** At most 1,000 such batches a second, each of any size. The default interval allowed no more.
