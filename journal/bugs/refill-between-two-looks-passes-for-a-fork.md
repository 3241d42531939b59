# A refill between two looks at the log passed for a fork

## How it showed

`OutgrownDiskTest.anAcceptedLossKeepsTheLongerLogAndTheShorterOneNeverLeadsAlone` failed once in CI. After an accepted
loss, the voter with the shorter log was refilled, and at once gave up its standing as one that has lost data. Its
leader then lacked a majority, and both waited for the third voter, which was dead. No event was lost.

## Cause

`OutgrownDisk` asks whether the log names only one or two voters, and later where the log ends. Raft's threads can
refill it in between. The tick then has the voters from before the refill, and an end that has reached the floor.
That is how an outgrown disk looks that has led alone, so the process forfeited. It needs a disk from when a cluster
had one or two voters, which only an earlier release could have grown since.

[The same gap](refilled-voter-forfeits-in-mid-step.md) was once closed in `SoleVoter`. That class was deleted with its
test, and `OutgrownDisk` was later written with the gap.

## Fix

The tick asks for the voters again, after everything else that it judges by. JRaft changes a log's end and its voters
under one lock, so a log whose end came of a refill names the later voters by then. A log that has led alone still
names its own, and forfeits as before. No vote is counted in any other way.

## Test

`OutgrownDiskTest.aRefillBetweenTwoLooksAtItsLogDoesNotCostItItsStanding` lets the refill in just before the look at
the log's end, in the same cluster as the test that failed. Without the fix the voter logs the same warning, and ends
as `lost_data`. The simulation cannot show this, since it does not run `OutgrownDisk`.

## Cost

One more look at the voters, only by a process that is about to forfeit.

## Review

Nothing was found, by reading. The forfeit is skipped only if the log's voters have stopped being few, and then a tick
a moment later would have skipped it too. The steps of the test that failed are unchanged.
