# After a restore, a node of the old history misled clients

## How it showed

New Java clients pinned the old history for good, and those pinned to the new one got Invalid from that node. A
subscription on an old replica looked healthy and never delivered again. The TypeScript client never noticed the
restore.

## Cause

The Java client pinned the first history that it heard, also from a node that was not ready. Such a node also answered
Invalid, as if it spoke for the cluster. The Java and Python subscriptions ignored the Invalid that their search for the
head got. The TypeScript client believed another history only if no node had its own.

## Fix

The Java client pins a history only when its node is ready, or has answered from its log. A node that is not ready
refuses a request for another history. An idle subscription ends when the search for the head finds another history; in
Java, three times with no success between. The TypeScript client gives `OTHER_HISTORY` once a ready node has had another
history for 3 s, while no node of its own had a leader.

## Test

`RestoreTest`, `ExchangeTest.aNodeThatIsNotReadyDoesNotSpeakForTheClustersHistory`, and a test in each of
`test_retries.py` and `read.test.ts`. Each fails without the fix.

## Cost

A client that had an address of another cluster could be told `OTHER_HISTORY` while its own had no leader. That has
[since been fixed](stray-address-passes-for-a-restore.md).

## Review

Beside a real replica of the old history, 60 new Java clients began with a read of either kind, a scan, a subscription or
a status. None pinned the old history.
