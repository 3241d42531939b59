# An address of another cluster passed for a restore

## How it showed

A client had one address of another cluster. While its own had no leader, its appends and reads got `OTHER_HISTORY`, and
its subscriptions ended for good. That tells an application to drop its saved positions. All three clients did so.

## Cause

Refusals sent each call from node to node, and the first ready node with another history was believed. The TypeScript
client waited three seconds first, which an outage outlasts.

## Fix

Before it believes such a node, a client looks at the status of the others. If a voter of its own history answers, and
does not list that address as a voter's, the node is passed over like one that refuses. If it is a voter's address, the
machine may have been restored or reused, and it takes a majority of the client's own voters to pass it over. Read
replicas do not count, since they outlive a restore.

If none of its own voters answers, nothing tells the two cases apart, and the client still says `OTHER_HISTORY`.

## Test

`StrayAddressTest`, and a test in each of `test_retries.py` and `read.test.ts`. Each fails without the fix.

## Cost

After a restore the error can come up to two seconds later in Java, and a second for each silent machine in Python. A
client that reaches both a cluster restored at new addresses and a voter of the old one waits until that voter stops.

## Review

By reading, no client can mix two histories through this: a node that is passed over has refused the call, and nothing
else is taken from it. `FakeNode.subscribe` only gained the two refusals that a real node gives.

**A Python client whose calls last half a second or less never noticed a restore beside a machine that was lost,** since
no call could wait long enough for that machine. The waits of several calls now add up.
`test_short_calls_notice_a_restore_beside_a_machine_that_is_lost` failed until then.

Calls that were both short and rare still never noticed. That
[has been fixed](rare-short-calls-never-noticed-a-restore.md).
