# FIX16. Bounds passed for figures, and stale nodes silenced alerts

**Found by** an independent check of what the store reports. The views' cases were found by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A finished consumer with a costly query showed a lag for ever. | After 200 ms every later event counted as a match, and the next count began anew. | `LagCounter` keeps its place. Until it is done the status lists the consumer apart, the metrics give no sample, and a listing says `counting`. |
| A silent view that had caught up was as many seconds behind as it had been silent. | Its next event was taken to be as old as its last report. | The node reads that event's time. |
| One node that was cut off silenced five alerts: two each for consumers and views, and that for overdue follow-ups. | They took the best figure of all nodes. | They take the leader's, or for views the worst of the nodes that have a leader. A node with no leader gives no consumer's metrics. |
| Python's `look_up` returned None for a declined key, as for an open one. | It dropped that field. Java, TypeScript, HTTP and the console did not. | It raises `Declined`. To return it would pass for a commit in `if look_up(key):`. |
| The console said "healthy" beside a dead read replica once another had joined. | Voters remembered only a count. | `KnownReplicas` remembers their names for an hour, on disk too. |

The names also mend FIX24. A dead replica keeps its row, and the survey asks those that no voter lists, as happens without a majority. The heading counts
parked messages, the card says how many it does not list, and a query that finds nothing is tried as one tag.

**Wrong guesses.** At first a consumer that was being counted stayed in the status's `consumers`, without its lags. The bug's own script then failed on the
missing field, as any program would. And the alerts' test first failed for the old and the new rules alike, since promtool 2.42 needs each test to name its interval.

**What is left.** Of a fleet of over eight replicas, voters meet eight at a time. One that dies before it has been drawn is missed only by the count, and
none has a row. [An independent check](../check-of-consumers.md) mended the lag of a strict consumer that has outgrown its share.

**Tests.** `LagCounterTest`, `KnownReplicasTest`, `ViewReportsTest`, `ConsoleTest` in Chromium, `test_retries.py`, and `AlertsTest`, which has promtool evaluate the rules.

**Cost.** A costly query is now walked once, where each node walked it for 200 ms in every second. Each voter has one more small file.

The script `report-finished-consumer-shows-a-lag-for-ever` can no longer found its cluster, since `init` refuses an import that does not say where it ends. Its adapted copy in
`lab/known-bugs` passes.
