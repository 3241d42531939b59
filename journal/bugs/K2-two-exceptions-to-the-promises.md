# K2. Two faults of one node still need an operator

## How it showed

The guides list both as exceptions. A voter that restarts after a later round of copying stops commits beside a dead
voter ([guarantees](../../docs/guarantees.md#where-the-cluster-waits)). A node whose last write lies on an unreadable
sector does not start ([healing](../../docs/healing.md#limits)).

## Cause

`CatchUpPromise` outlasts the restart only while the voter's floor covers its log, and an earlier round takes the log
past it. `TailRecovery` will not cut off what it cannot read, and refuses to open the log.

## Fix

None. Both are open.

## Test

Both are expected to fail: `LaggardTest.theLeaderDiesWhileTheLaggardRestartsAfterALaterRoundOfCopying`, which appends
entries to the closed log in place of copying segments, and
`BadSectorTest.oneUnderTheLastWriteDoesNotKeepTheLogFromOpening`.
