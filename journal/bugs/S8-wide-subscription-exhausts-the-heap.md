# S8. One wide subscription killed a node

## How it showed

A subscription's items were combinations of nine tags, and each appended event carried all nine. The node ran out of
heap.

## Cause

In each round, `QueryTrie` noted the position of every match of every item. An event of 40 bytes could match 500 items,
and a round could cover all the batches in memory.

## Fix

A round keeps a bounded number of matches: one for each KiB of heap, and at most a million. An item whose match does not
fit gives up all of its own, and is marked. Every subscriber with a marked item is woken, and reads from the index.

## Test

`QueryTrieTest` for the bound, and `ShortcutTest.aSubscriberWhoseMatchesTheHubHadNoRoomForGetsThemAll`.

## Cost

In such a round, an ordinary subscriber may be sent to the index too.

## Review

By reading only: an item that loses its matches stays among those that matched, and its subscriber is woken before the
round counts as delivered. Nothing was found.
