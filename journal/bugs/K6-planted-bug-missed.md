# K6. `PlantedBugTest` could miss an acknowledgement before the sync

## How it showed

Once, on two cores, the fault run found no broken promise although the nodes acknowledged before they synced (seed
748410477). [It has not been reproduced](../fault-runs.md#two-cores), so the cause below comes from reading.

## Cause

The test was wrong, not the store. The power is to fail just after an acknowledgement that no sync can have covered. The
run took any acknowledgement, also the late one of an append in a segment that had since been synced, and it cut the
power after one second even if there had been none. Then there was nothing to lose.

## Fix

`Workload.awaitNextCommit` waits for the acknowledgement of an append that was sent after the wait began, for up to ten
seconds. That only makes the cut likelier to meet something that is unsynced. No limit, rate or seed changed.

## Test

`PlantedBugTest`, with `ACKNOWLEDGES_BEFORE_SYNC`. No test forces the miss.

## Review

By reading, the change is at least as strict. The cut still follows an acknowledgement at once, now of an append that was sent
while the disks were slow. The ten seconds bound only the wait for that moment, and no check uses them. The wait draws no
random number.
