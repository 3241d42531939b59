# An archive could be restored again, after its successor had sold

**Found by** [an independent check of restores](../check-of-restores.md). An operator who restored the older of two archives with
`--parent-dead` lost all that the first restore's cluster had sold, and was not told.

**Cause.** The restore could not refuse a marked archive, since every voter but the first restores one.

**Fix.** The mark has two steps. The restore makes the first, which stops old voters. The new voters make the second once they have a
leader, and it names their history. Only that one refuses a restore, unless `--revive` is given. A promotion's voters make it too.

| Option, weighed by argument | Verdict |
|---|---|
| Refuse any mark, with a flag for the further voters | The flag would be in every script. |
| Refuse a mark that is older than some hours | A guess: a large restore takes longer than a small cluster's first sale. |

**Left.** New voters that may not write to the old place make no mark, and warn of it. A backup or a copy takes none either. That is
[a rollback with no witness](../no-witness-of-a-rollback.md).

**Test.** `RestoreDefaultsTest.anArchiveWhoseSuccessorHasServedIsRestoredAgainOnlyOnPurpose`. The restore now lists the marks, so the obstacle in
`aMarkThatTheRestoreCouldNotMakeIsMadeByItsCluster` had to stop only the write. That test now also asserts that the write failed.

## A promotion took events of an unknown history

A copy of an archive that lacks `histories/` and `ends/-histories/` may go on in a history that the replica never heard of. Its newer events
passed for those of the replica's. An earlier refusal of every such copy was taken out, because it also stopped promotions that needed only
older entries, or that could not know. Now only the newer events are refused, and only where the copy shows its loss. The error names a
restore, which keeps them under another id. A copy of format 5 cannot show it.

`PromoteTest`'s case, which demanded those events, is now held at format 5. At format 6 the same steps must be refused, and a restore must
keep all 300 events.

## An import could retry an old nack early

When the clock of delays began, it told exports of unmeasured time only if follow-ups were pending. It now does so for nacks too, whether
or not their consumer is used, and keeps reading for a day, the longest that a nack can last. So that not every cluster with a consumer pays for
that, the leader looks at up to 200 rows for a delay, and assumes one only if there are more. `DelayClockTest.anExportHearsOfTheTimeThatWasLostUnderAnOldNack`,
and `MeasuredDelaysTest.theClockBeginsWithTheFormatIfAnUnusedConsumerHasANack`, whose consumer now has a real nack.
