# `kestrel up` killed its nodes in their first audit, which then began from nothing

## How it showed

A tester of [the first audit](W3-wrong-index-with-right-checksums.md#the-third-fix) resumed a folder of `a69ddc4f` with
13 million tags on one core. That build took 28 s. This one gave up after five minutes and killed its nodes, each time.
Meanwhile the status said "at 0 a second", like a hang.

## Cause

`up` had a fixed limit, and the audit kept its sums only in memory.

## Fix

- `up` gives up only when five minutes have passed in which no node that is not ready has got further with its index.
  That covers a long rebuild too.
- Every two seconds the audit saves its sums and its next key in `index/audit-place`, and a start goes on from there.
  The sums hold only for the same entries. So sweeps wait for the audit, the file names the checkpoint and the sweep's
  mark, and it is dropped if an earlier release has opened the index.
- The status says how much the audit has read.

The other way was to serve during the audit. That would sell a seat twice from an index that the node could know to be
wrong, while waiting costs only time, and none in a rolling upgrade. So the audit stays.

## Test

`ResumedAuditTest` restarts after each step, and `WaitingTest` covers the limit. Their cases of progress fail if the
place is not read, or the limit is fixed.

## Cost

A small synced file every two seconds of the audit. `up` may wait up to ten minutes after the last progress.

A sole voter, or a cluster that is stopped as a whole for its upgrade, still serves nothing until the audit ends. An
index that stores no digest is held against the whole log afterwards, and a restart begins that reading again.
`WrongIndexTest.aSoleVoterServesDuringThatAudit` shows that wait, and is expected to fail.

By reading, `up` also goes on waiting for a node that follows the log but never gets ready, for as long as clients append.
That was left so. It looks like a node that catches up under load, and to give up would kill a cluster that serves.

## Why it cannot serve meanwhile

The question came up again once [the index of `d09e3105` needed that audit too](commits-rested-on-one-index.md). Every append
asks whether its key is absent, and most reads whether a tag is. The only witnesses are the log, and a digest that is a sum
over the whole index. If the node has left any batch and any entry unread, then a log whose batch has that key, and an index
whose entry was changed to hide it, look the same to it as sound ones. So no right answer exists before one of the two has
been read whole. To call the node ready and let every call wait would pass the test, and mislead a rolling upgrade.

The audit was made shorter instead. It proves each table in one pass, as the check of a copy does, and looks up only one
entry in a thousand.

For a million events with five tags each, the wait fell from 20 s to 10 s, in one run each on a busy machine.
