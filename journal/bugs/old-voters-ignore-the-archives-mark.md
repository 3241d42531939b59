# Old voters ignored their archive's mark, and sold the seat again

**Found by** an independent check of restores. After `restore --parent-dead` the old machines came back from their power cut.
Their voters compared their logs with the archive, found them whole, and sold a seat that the restored cluster had sold.

**Cause.** The restore had marked the archive as replaced, but only `promote` asked for that mark.

**Fix.** Every look at the archive asks, before it can end a wait or lead to an upload. A voter that sees the mark stops
serving at once, notes it in the file `replaced`, and starts a runtime that counts for no vote and no commit. It tells
the other voters, which may not reach the archive. Three more paths lead to the same sale, and are closed with it:

- **A vouch.** With the archive away, the status advises one. So any mark in an archive that this history, or one that it
  took the log from, has written counts, and the file names no history.
- **The new cluster's settings on the old machines.** Its archive has no mark, but its lineage names the old history as replaced.
- **Old voters that were stopped, and not rebooted.** Their seals said that they had been compared, so they raced their
  first look. That now lapses if the process was gone for over five seconds. They then wait until the archive answers or
  fails, and ten seconds at most.

[An independent check](../check-of-restores.md) added a fourth: a leader that was paused. It now asks as a restarted one does.

A restore that cannot write the mark, as with credentials that only read, leaves that to the new voters, as a promotion does.

| Option, weighed by argument | Verdict |
|---|---|
| Exit | A service manager starts the node again, and the others would be told only once. |
| Go on by itself once the mark is gone | With a folder for each voter, or one voter that cannot reach the archive, they would stop and start each other in turn. So an operator removes the files. |
| Have every sealed start wait for the first look | A bucket that stalls would hold up an ordinary restart of a majority, which `ArchiveTest` forbids. |

**Test.** `ReplacedHistoryTest`, whose cases of running and of rebooted voters were seen to fail without the fix, as was
`SealerTest.aComparisonWithTheArchiveOutlastsOnlyAQuickRestart`.

**Cost.** One more listing in each look, and a write to the seal twice a second.

**Left.** Voters that still run sell until their next look, a third of an interval. Sealed voters whose archive does not
answer go on, as they must. A backup, or a copy of the archive, takes no mark that the old voters could see. That is
[a rollback with no witness](../no-witness-of-a-rollback.md). Voters of e82adefd heed neither the mark nor the telling.
