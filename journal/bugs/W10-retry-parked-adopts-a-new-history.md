# `retryParked` adopted a new history

## How it showed

After a restore, an application started while the cluster could not be reached, and called `retryParked`. The view
applied the new log's event at the parked position and carried on. Lost sales stayed in it, and new ones were skipped.

## Cause

`ParkedRetry` compared histories only if the client knew one. Its read then pinned the new history, and
`Checkpoints.advance` wrote that into the checkpoint.

## Fix

The retry first has a node answer, and then requires the checkpoint's history to be that one. `advance` no longer writes
a history: only a partition's first claim does.

## Test

`ViewFailureBehaviour.aRetryByAClientThatHasYetToHearOfANewHistoryAppliesNothingOfIt`, on H2 and PostgreSQL. It fails
without the fix.

## Review

By reading, it holds: only a first claim writes a history, and the retry compares under the checkpoint's lock.
