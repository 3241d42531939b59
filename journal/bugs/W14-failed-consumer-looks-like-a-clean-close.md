# A failed consumer looked like a clean close

## How it showed

A consumer of `forEach` joined a future that had been cancelled. The subscription ended, and its future completed
normally. A visitor of `follow` could do the same.

## Cause

`Subscription` knew a close by the type `CancellationException`, whoever had thrown it.

## Fix

The future completes normally only if no delivery came, and the feed says that it was closed. The other clients hand out
iterators, and call no consumer.

## Test

`SubscriptionTest.aConsumerThatThrowsACancellationHasFailedAndOnlyACloseIsClean` and
`aVisitorThatThrowsACancellationHasFailed`, which fail without the fix.

## Review

A visitor that threw an undeclared checked exception was not reported at all. `follow` went on, by reading from after
the events that the visitor had failed on. `Feed` now ends on any `Throwable`, which
`SubscriptionTest.aVisitorThatThrowsACheckedExceptionHasFailedAndIsNotPassedOver` shows.
