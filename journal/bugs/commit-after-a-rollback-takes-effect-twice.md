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

## A commit that no statement shows

A handler could still roll back, write through the view, and commit through the driver's own connection or a function. On
H2 every statement now counts as one that might commit, so the writes are refused, and such a commit finds nothing.
`H2CommitsTest.whatFollowsARollbackIsRefusedSoAHiddenCommitFindsNothing` applied its event twice, both ways, without that.

A transient refusal would keep a handler that repeats its statement after a deadlock going for ever. So it is not
transient, [nor is any cause](retry-after-a-deadlock-spins.md). `aHandlerMayRepeatAStatementForAsLongAsItsFailureIsTransient`
fails otherwise. A handler that repeats a statement
after any failure at all, with no limit, does now go on for ever, as it would on PostgreSQL.

On H2 this costs one query before each statement or batch, and a proxy around the statements of `update`. In one rough run
of each on three cores, a handler with one trivial query and one insert for each event took about twice as long for 400,000 events.

## Still open

A handler can write behind the guard too: on the driver's own connection, inside a function, or, by reading, in the rest of a JDBC
batch on H2 that has deadlocked. On PostgreSQL its writes through the view are not checked either. The guide forbids such commits.
`ViewFailureBehaviour.aCommitOnTheDriversConnectionAfterARollbackDoesNotTakeEffectTwice` is expected to fail. It now writes on the
driver's connection, since its old form passes on H2. That form is `norDoesOneOfWhatWasWrittenThroughTheView`, which is
expected to fail on PostgreSQL.

No guard can close this. Once the rollback is over, the database holds nothing of the view's, and no code of the view runs
before the commit. What the handler does there is what it could do on a connection of its own.

| Way | Why it lost |
|---|---|
| On PostgreSQL, make the session's later transactions read-only | Tried in `psql`. Set in the view's transaction, the setting is rolled back with it. Set before, it stops the plain case, but `ROLLBACK AND CHAIN` still wrote. It also outlasts the transaction, so behind a pooler it would fail the application's own writes. |
| On H2, `setCommitOrRollbackDisabled` | By reading, it also refuses the rollback of a deadlock, of a handler that hangs, and of a session that closes. |
| Check each statement on PostgreSQL too | Not tried. It adds a round trip to each, such a check [failed good handlers](commit-guard-fails-good-handlers.md), and writes on the driver's connection would still pass. |
| Stop the view if a handler has unwrapped and its transaction has ended | Not tried. A good handler would need a rebuild after a mere deadlock, and the effect would be there already. |
| Refuse `unwrap` | Libraries need it for a driver's own types, and for `COPY`. |
