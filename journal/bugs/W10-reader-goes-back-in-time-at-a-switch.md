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

This cannot see readers on a standby, or those of H2 at its level SNAPSHOT.

## Test

`PostgresViewTest.aSwitchWaitsForAReaderWhoseSnapshotIsOlderThanTheNewVersionsRows` and
`aSwitchWaitsForASnapshotThatWasTakenWhileTheLiveVersionWasHeld`, which fail without the fix.

## Cost

A switch is put off for as long as the database always has a query, or a transaction with a snapshot, that runs for
another second. The old version serves meanwhile.
