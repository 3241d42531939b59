# Views stood still and said that they were live

## How it showed

In four ways. A connection broke in a transaction, PostgreSQL kept the session, and the view waited for its own row
lock. PostgreSQL came back without its last commits, and the view did not apply those events again until another came.
Two views of one name in two schemas ended each other's transactions. And a handler that hung showed only as lag.

## Cause

Only the transactions of instances with no lease were ended. A worker compared its position with the checkpoint only
when it wrote. A transaction's label named the view, but not its schema. Nothing timed the handler.

## Fix

An instance knows the sessions that it is using, and ends any other that bears its label. It restarts a worker whose
checkpoint is behind what that worker has committed. The label holds the number of the checkpoints' table. A transaction
that has lasted longer than a lease shows as the status's problem.

After two leases in one transaction, an instance that has a peer abandons it (`Attempt`): another thread rolls it back,
which frees the checkpoint, and it can never commit, whatever the handler does when it wakes. The instance gives up its
lease until the handler returns. A hang cannot be told from slow work, so the instance then doubles its limit, and a
slow handler finishes in the end. A lone instance abandons nothing.

## Test

`PostgresViewTest.anInstanceEndsItsOwnSessionThatItHasLost` and `aNamesakeInAnotherSchemaIsLeftAlone`, and in
`ViewFailureBehaviour`, `aViewWhoseDatabaseHasGoneBackAppliesTheLostEventsThoughNoMoreCome` and
`aHandlerThatHangsShowsAsAProblem`. Each fails without the fix. So does `anotherInstanceTakesOverFromAHandlerThatHangs`,
whose handler writes again when it wakes. `aHandlerThatIsSlowInEveryInstanceFinishes` guards the doubling.

## Cost

One more query at each renewal of the lease. The label has changed, so while instances of both builds run, neither ends
a frozen transaction of the other. A transaction that needs over two leases is wasted a few times in each instance, whose
limit then stays raised until it is restarted.

## Review

By reading, it holds. `aRetryFreesATag...` now gives its retry a lease of its own, and asserts what it did, so it is as
strict.

## Limits

Nobody takes over from a `retryParked` that hangs, since its caller is waiting for that very transaction. Nor from a
statement that hangs inside H2, which the rollback must wait for; on PostgreSQL the other instances end its session.

## Review of the takeover

Three instances with a lease of 150 ms, one of them replaced every few events, had handlers that stalled before, between
and during their writes. On H2 and PostgreSQL together they gave up transactions 110 times, and each event was applied
once, in order. `anotherInstanceTakesOverFromAHandlerThatHangs` now requires the takeover and the rows, where it required
nothing.
