# A reader at REPEATABLE READ went back in time at a switch

## How it showed

A report on PostgreSQL began before a view was rebuilt, and first read it after the switch. It saw none of the 100 sales
that it had seen before.

## Cause

PostgreSQL resolves names by the newest catalogue, but reads rows through the transaction's snapshot, in which the new
version was still empty.

## Fix

While the live version is held still, and after the new one has passed it, the switch waits until every snapshot from
before that moment has ended. If that takes over a second it lets go, says why, and tries again. It waits once before
the hold too, so that a long report does not stall the live version.

This cannot see readers on a standby, or those of H2. So the SQL view itself also fails for a reader whose snapshot has
the new version's checkpoint behind the old one's.

## Test

`PostgresViewTest.aSwitchWaitsForAReaderWhoseSnapshotIsOlderThanTheNewVersionsRows` and
`aSwitchWaitsForASnapshotThatWasTakenWhileTheLiveVersionWasHeld`, which fail without the fix.

## Cost

A switch is put off for as long as the database always has a query, or a transaction with a snapshot, that runs for
another second. The old version serves meanwhile.

## Review

The gap for readers that the switch cannot see was real, and they now get an error:
`ViewVersionBehaviour.aReaderWhoseSnapshotTheSwitchCannotSeeGetsAnErrorAndNotAHalfBuiltView`. On PostgreSQL it hides its
reader by a label; no real standby was run. It costs each query of a rebuilt view one look at the checkpoints. The older
test that now compares a `Result`, where it had a boolean, is as strict.
