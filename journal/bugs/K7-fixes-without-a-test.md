# K7. Three fixes had no test that failed without them

## How it showed

By reading: commits `2a6fb3e9`, `ef877e11` and `08f2a783` changed what a node does, and added no test of it.

## Cause

Each had been checked by hand, or by a run that depends on the machine.

## Fix

None to the store.

## Test

Each was seen to fail with its commit's change undone.

| Commit | Test |
|---|---|
| `2a6fb3e9`, a failed sync of the archive's note stops the node | `FailedWriteTest.whileTheArchiveIsNotedAsSeen`, which came with L14 |
| `ef877e11`, a read replica's answer copies its entries once | `FeedResponseTest` |
| `08f2a783`, compression wakes when the disk runs short | `ShortOfSpaceTest`, which takes ten seconds |
