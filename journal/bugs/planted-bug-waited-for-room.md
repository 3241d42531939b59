# A planted bug made its nodes wait for room

## How it showed

CI found it. `PlantedBugTest` could not start the cluster for `ACKNOWLEDGES_BEFORE_SYNC`: each node said that its disk was full.

## Cause

That bug empties `SyncMark.raiseTo`, which had since come to return whether there was room. The emptied method said no.

## Fix

It says yes. The store did not change.

## Test

`PlantedBugTest` itself. A tester checked that the bug is caught on two seeds, and that nothing is if the sync is left intact.
