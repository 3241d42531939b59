# H15. Subscriptions over HTTP and UmaDB's protocol looked alive on a node that was cut off

## How it showed

A replica was cut off while its voter went on committing. Its stream of server-sent events stayed open and reported the
same progress for good, so an `EventSource` never moved to another node.

## Cause

To a subscription, a node that has lost the cluster looks like a quiet cluster. Kestrel's own clients tell them apart
with a fresh read, but these readers cannot.

## Fix

The node makes that read for them. While any such subscription has stood still for two seconds, `ContactCheck` tries one
fresh read every two seconds. After four failures in a row, each subscription that stands still is ended.

## Test

`CutOffSubscriptionTest` and `ContactCheckTest`.

## Cost

While a cluster has no leader, these subscribers reconnect every few seconds.

## Review

By reading, no way round the fix was found.
