# A scan with a timeout of 1 s took 9

## How it showed

With its node frozen, a read gave up after a second and a scan after nine.

## Cause

`Feed` looked at the timeout only when a node had failed, counted it from the first failure, and waited 3 s and then 6 s
before it took silence for one.

## Fix

The timeout bounds each wait for a page, on the JDK's timer, as it does in `Subscription.next` and in the TypeScript
client.

## Test

`ScanTimeoutTest`, which never ends without the fix.

## Cost

A scan whose timeout is under 3 s no longer outlasts a silent node, and one under a second may not outlast a long
search.

## Review

By reading, it holds: a wait that has timed out takes no page, so none is lost.
