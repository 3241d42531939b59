# K2. Two faults of one node needed an operator

## How it showed

The guides listed both as exceptions. A voter that restarted after a later round of copying stopped commits beside a dead
voter ([guarantees](../../docs/guarantees.md#where-the-cluster-waits)). A node whose last write lay on an unreadable
sector did not start ([healing](../../docs/recovery.md#damage)).

## Cause

`CatchUpPromise` outlasted the restart only while the voter's floor covered its log, and an earlier round takes the log
past it. `TailRecovery` would not cut off what it could not read, and refused to open the log.

## Fix

Both are fixed, and each has a file of its own: [the voter that restarts](K2-laggard-restarts-beside-a-dead-voter.md) and
[the last write](K2-last-write-on-a-bad-sector.md). The guides now give each promise in full, and leave open bugs to the
README.

## Test

Those files name them.
