# On H2, one deadlock stopped a partition whose handler's retry looked at causes

## How it showed

A tester of the views wrote a handler that repeats a statement while its failure, or any cause of it, is transient. That
is the usual way to see through a library's wrapper. Two partitions deadlocked once, and the loser went on for ever: 20
of 40 changes after 45 seconds, and 4,179 repeats. No row was wrong. It came with `78803c78`.

## Cause

Once its transaction has ended, a handler's statements [are refused](commit-after-a-rollback-takes-effect-twice.md). The
refusal had a transient cause, so that the view would not blame the event.

## Fix

The refusal is a `TransactionEndedException`, with no cause. `Failures.blame` counts that class as an outage, wherever it
is among the causes.

## Test

`H2CommitsTest.orForAsLongAsAnyCauseOfItIs`. All four cases failed without the fix. Each is refused more often than it
takes to park an event: plainly, in a wrapper, in a batch, and as a batch's next exception. The tester's program now makes
40 of 40 changes, with one repeat.

## Cost

None. On PostgreSQL the tester's handler goes on for ever too, since the driver gives the deadlock as the cause of each
later failure. That is unchanged, and the handler's own fault: no statement can succeed in that transaction, with or
without a view. [The guide](../../docs/views.md#when-an-event-keeps-failing) says to leave repeats to the view.
