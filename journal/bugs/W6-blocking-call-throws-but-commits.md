# A blocking call in a callback threw, and yet committed

## How it showed

`append` and `decide`, called on the client's event loop, threw `IllegalStateException`. Their events were in the log a
moment later. In the same way `Subscription.next` threw and lost a delivery.

## Cause

`Loop.await` looked at the thread only after its caller had made the call.

## Fix

`Loop.await` is given the call to make, and looks first. A scan looks before it opens its stream. The other clients have
no such check.

## Test

`BlockingCallsTest`, which fails without the fix.

## Review

By reading, it holds: every blocking call passes its work to `Loop.await` unstarted.
