# K2. A voter that restarted while it caught up stopped commits beside a dead one

## How it showed

Of three voters one was dead, and another was being refilled. That one restarted to put a later round of copied segments
in place, and no longer counted. Nothing committed until the dead voter returned.

## Cause

`CatchUpPromise` outlasted the restart only while the voter's floor covered its log, since opening a log can cut off a
damaged end. An earlier round takes the log past the floor.

## Fix

The promise also names the last entry, and is kept if the reopened log ends no earlier. The model loses an entry without
that condition, and none with it. A voter that stops again before Raft has started hands on the promise that it was given.

A process that dies while it catches up still needs a new barrier, as [the guarantees](../../docs/guarantees.md#where-the-cluster-waits)
say. It could keep a seal from the moment that it hears of its barrier: with `laggardSeals=1` the model lost nothing in
1,000,000 walks for each of six clusters. That is not built, since such a seal must outweigh the mark of lost data, on
which the rules for accepting a loss rely.

## Test

`LaggardTest.theLeaderDiesWhileTheLaggardRestartsAfterALaterRoundOfCopying`, which appends entries to the closed log in
place of copying segments, `itAlsoCountsIfItRestartsAgainBeforeItHasReadItsLog`, and `CatchUpPromiseTest`.
