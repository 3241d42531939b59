# A view that had been closed could still be using its database

## How it showed

`TicketsAppTest.itCanBeRunAgainOnTheSamePostgresWithANewLog` failed once on busy cores. As the example stopped, it printed
the stack trace of a query whose pool had been closed under it. No answer was wrong.

## Cause

`RunningView.close` waited for its workers, but only told its timers and its watcher to stop. So the documented order,
first the view and then its database, was not enough. `a69ddc4f` has the same code.

## Fix

It waits for those threads too, within the same ten seconds.

## Test

`ViewDeliveryBehaviour.closingWaitsForThoseOfItsThreadsThatUseTheDatabase`, on H2 and PostgreSQL

## Cost

While the cluster is silent, closing can take as long as the view's lease, and at most ten seconds.

## Review

Two callers still did not wait: one whose thread had been interrupted, and one that closed while another thread was
closing. Both now do. `closingWaitsOnAThreadThatWasInterrupted` and `closingWaitsThoughAnotherThreadHasBegunToClose`
failed before. A handler that outlasts the ten seconds can still use the database, as `close` says.
