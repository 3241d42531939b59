# Aborting a view's own session in H2 can apply an event twice (open)

## How it showed

A tester of the views ended a busy view's session with `ABORT_SESSION`, 95 times. One run of six left 81,908 rows for 81,907
events. PostgreSQL was right.

## Cause

H2 closes the session on the administrator's thread, without its lock, by a rollback and then a commit. A statement that is under
way writes between the two, and is committed without the view's mark. It takes no view:
[Aborts.java](../paths/h2-after-a-crash/Aborts.java) aborts a session that never commits, and 79 of 9,896 rounds committed rows.

## What was tried

H2 has no hook there, but a private set of the session can be replaced with one that waits for the session's lock before the
rollback. With that, none of 7,630 rounds of `Aborts.java` committed anything. It was left out:

- The abort then hangs with the statement that it is meant to end. It took 4.8 s for one that hung for five, and none without.
- By reading, H2's shutdown closes sessions in the same way while it holds the database's monitor, which a statement may need.
  That would be a deadlock. A bound on the wait would avoid it, and let the bug back in.
- By reading, a statement that has found its session open, and has yet to lock it, still gets through.

The view cannot notice it afterwards, since [such a commit leaves no trace](commit-after-a-rollback-takes-effect-twice.md#still-open).
The fix belongs in H2's `SessionLocal.close`.

## Test

`H2CommitsTest.abortingTheViewsOwnSessionAppliesNothingTwice` is expected to fail. It holds the statement until the rollback, and
the commit until the statement has ended, so it needs no luck.

It also showed that HikariCP goes on lending the aborted connection, which it does not test while it is in steady use. The view
then stood still for two minutes, and logged why. The test has the pool drop its connections.
That is open too, and `aViewGoesOnWhenASessionOfItsPoolIsAborted` is expected to fail. No fix was tried: it would take HikariCP's
own `evictConnection`, and a view knows only a `DataSource`.
That test shows the stall in about half of its runs, and passes in the others.
