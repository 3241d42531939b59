# A view lost or repeated events when its transaction ended under the handler

## How it showed

A tester of the clients found two ways on H2, with no crash, and with a view that said it was up to date.

- Two partitions deadlocked on a side table, and the handler tried its own statement again. H2 had rolled back the whole
  transaction, so 200 events left 171 rows.
- The handler set the isolation level that was in force already, at which H2 commits. A passing fault then made the
  batch again, so 10 events left 19 rows.

A `ROLLBACK` or `COMMIT` sent as a statement did the same on PostgreSQL too.

## Cause

Nothing checked that the transaction which moved the checkpoint was the one which had locked it.

## Fix

After the lock, a transaction writes a mark with its own id into the checkpoint's `failure` column, and it advances only
from that mark. After a rollback the mark is gone, so the transaction fails like one in an outage, and is made again.

After a commit it is too late for that, since a part of the batch is there for good. But so is the mark, whose text says
what has happened. No transaction begins on a marked checkpoint, so the partition stays stopped, also after a restart,
until the view is rebuilt. A savepoint would not have told the two cases apart.

`sql.connection()` ignores a call that sets the isolation level in force, and refuses any other level.

## Test

Four in `ViewFailureBehaviour`, on H2 and PostgreSQL: `aTransactionThatIsRolledBackUnderItsHandlerIsMadeAgain`,
`aRetryThatIsRolledBackUnderItsHandlerLeavesItsEventParked`, `settingTheIsolationLevelCommitsNothing` and
`aViewWhoseHandlerHasCommittedStopsUntilItIsRebuilt`. Each fails without the fix.

## Cost

One more statement in each transaction, which was not timed. A handler that runs DDL on H2, against the guide, used to
work until something failed. It now stops its view at once.

A forbidden commit that follows a rollback in the same run of the handler leaves no mark. That has
[a fix of its own](commit-after-a-rollback-takes-effect-twice.md).
