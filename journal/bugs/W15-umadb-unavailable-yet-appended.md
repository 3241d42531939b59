# W15. UmaDB's UNAVAILABLE was said to mean that nothing was appended

## How it showed

An append went to a follower, which was killed after it had forwarded it. The client got `UNAVAILABLE`, and the event
was in the log. Whoever believed compatibility.md would have stored it twice.

## Cause

The caller's own gRPC library gives that code for a broken connection. No server can keep such a promise, and UmaDB's
clients cannot be changed.

## Fix

compatibility.md now says which failures leave the outcome open, and how to resend so that an append is stored once.

## Test

`UmaDbTest.anAppendWhoseConnectionBrokeIsUnavailableYetCommitsAndItsResendIsStoredOnce` shows the case and the remedy.
It then requires the guide to name that code among those after which the append may have committed, and so fails on the
old guide.

## Review

By reading, `ResendKey` and `Call.settle` do what the guide now says.
