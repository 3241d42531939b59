# S7. Wide counts and conditions killed a node

## How it showed

One count with 1,000 items of 16 tags each, against an index that answered from its files, ran a node with 512 MiB out
of heap.

## Cause

A union held a cursor open for every name in the query, up to 16,000, and each cursor held its decoded blocks.

## Fix

A union of more than 32 names is a `WideUnionCursor`. It marks the matches of a window of positions in a bitmap of at
most 64 KiB, and opens one item at a time to do so. An item's types are treated in the same way. An item with more tags
than an event can have matches nothing, and opens no cursor. So a question holds fewer than a hundred cursors, whatever
it names.

## Test

`SmallNodeTest.aReadReplicaAnswersAWideCountFromItsFiles`. `WideQueryTest` holds wide queries against a plain scan.

## Cost

A wide query looks an item's names up again for each window in which the item has a match. Windows double in size, up to
half a million positions.

## Review

By reading only: `WideUnionCursor` misses no match in either direction or under an intersection, and an item's tags are
distinct, so one with over 64 can match nothing. Nothing was found.
