# What a handler committed after a rollback took effect twice

## How it showed

The author of [the fix before](transaction-ends-under-the-view.md) saw it in the code. The test below then applied one event
twice, on H2 and on PostgreSQL, in each of six ways.

## Cause

A handler's commit is noticed by the mark that it commits. A rollback has taken that mark away, so a commit after it left
no trace, and the transaction was made again.

## Fix

`CommitGuard` stands before the handler's statements. One that might commit, which is any but a single query, change or
rollback, runs only if the transaction still has its mark. A script that rolls back and goes on is refused, and a
statement's `getConnection()` gives the guarded connection.

## Test

`ViewFailureBehaviour.aCommitAfterARollbackIsRefusedSoNothingTakesEffectTwice`. All twelve cases failed without the fix.

## Cost

One more query before such a statement. At first it [failed good handlers](commit-guard-fails-good-handlers.md).
The statements of `sql.connection()` are proxies, so a driver's own class takes `unwrap`.

A handler can still go round the guard, to the driver's own connection or through a function that commits. By reading, so
can one JDBC batch on H2 that deadlocks and goes on to DDL. The guide forbids all of these.
`ViewFailureBehaviour.aCommitOnTheDriversConnectionAfterARollbackDoesNotTakeEffectTwice` is expected to fail. Such a
commit leaves nothing by which to tell it from a plain rollback, and libraries need `unwrap` for a driver's own types.
