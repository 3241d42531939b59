# `retryParked` in a Spring transaction blamed good events

## How it showed

Called from a transactional method, `retryParked` recorded a failure against a good event. The next run of the guide's
recipe then discarded it.

## Cause

The handler ran on the caller's thread, to which Spring had bound the caller's connection. Binding the view's threw, and
that was taken for the event's fault.

## Fix

The retry runs on a thread of its own, as the handler does everywhere else, and the caller waits for it. Suspending the
caller's connection lost: other libraries bind sessions of their own to the thread.

## Test

`SpringTransactionsTest`, which fails without the fix.

## Cost

The handler no longer sees the thread-local values of whoever calls `retryParked`.

## Review

By reading, it holds.
