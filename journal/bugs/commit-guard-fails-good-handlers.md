# The guard against commits parked good events, or stopped the view

## How it showed

A tester of the views ran handlers that never commit. On PostgreSQL, a rollback to a savepoint behind a comment, or with
its `RELEASE`, had the event parked. So did the literal `'retry; abort; ignore'`, on H2 too. A visit to another schema
stopped the view on both. All had worked before [the guard](commit-after-a-rollback-takes-effect-twice.md).

## Cause

`CommitGuard` matched patterns against the raw text, and so took comments and literals for statements. Its check then
read the checkpoints, which fails in a transaction that has had an error, or under another schema or role.

## Fix

`SqlScript` finds the statements, without comments and quoted text. On PostgreSQL only `COMMIT`, `END` and
`PREPARE TRANSACTION` are checked, since nothing else can commit within a transaction. On H2 the check compares the
transaction's id, and names no table.

## Test

`ViewFailureBehaviour.aHandlerMayGoBackToASavepointAfterAFailure` and `aHandlerMayVisitAnotherSchema`, on both
databases. Without the fix they were run on H2, where three of the five cases failed.

## Cost

On H2, one more query in each transaction. The text of a statement on `sql.connection()` is scanned each time it runs.
Neither was measured.
