# A right disk joined an accepted loss whose disks had taken as many appends

## How it showed

The developer of [the earlier fix](L9-wrong-barriers-and-an-accepted-loss.md) found it by reading. On whole nodes, four sales
were rolled back, the wrong disks took four or six others, and a loss was accepted. The right disk then joined the new history.

## Cause

A voter entered a history unless its own head was later than the base's. A head that is no later can be of a log that lags, or
of a fork.

## Fix

Unless its head is the base's, or it has no batch, or it agreed to that history, a voter first asks with a new call,
`KEPT_BATCHES`. A voter of the new history that holds the base bisects its own log for that head. One hash covers every batch
before it, so if it is there, nothing is lost by entering. If it is not, the voter stops once the new history commits, and
keeps its log.

With no answer it waits. If the one log that could answer is gone, the new history may need this voter to accept that loss
too. So `--accept-loss` lets it enter, but only while it hears no voter that holds the base.

Putting fingerprints into the lineage was rejected: no fixed number of them covers every point at which a laggard may end.

## Test

`RightDiskTest.itDoesNotJoinAnAcceptedLossWhoseDisksTookAsManyAppends` and `HistoryViewTest.aShorterForkIsNotGivenUpEither`
fail without the fix. The second was expected to fail, and is now also given the peer's answer.
`RightDiskTest.butADiskThatOnlyLagsJoinsByItself` and `HistoryViewTest.aLogThatMayOnlyLagWaitsForAnAnswerOrAnOperator` hold
the other side.

## Cost

- A new call, which `a69ddc4f` refuses. A history that it begins or passes on is still entered by terms alone.
- A voter that did not agree, and has any batch that the new history lacks, stops, also if that was never acknowledged. If it
  had agreed and restarts before it enters, it counts as one that did not.
- A laggard waits for a voter that holds the base.
