# A node died at every start of an entry that was larger than its heap

## How it showed

`d09e3105` could put the order keys of sixty consumers into one batch of 60 MB. A node with 60 MiB of heap that was
sent it ran out of memory, and did so again after each restart, with no word on what it needed.

## Cause

Every node holds an entry whole, and made the array without asking whether it could fit.

## Fix

All such arrays are made by `LargeCopies`, which now checks the length first, and throws `HeapTooSmallException` with a
heap that has room for four copies. A call that meets it is refused with that advice. If one of the node's own threads
meets it, the node closes its runtime, so that it neither votes nor serves, and its status gives the advice. A node
that meets it before it has opened its log ends with the same words.

The limit is about 33 MiB on the smallest heap, 40 MiB up to a heap of 160 MiB, and a quarter of any larger one. This
release writes no entry of over 20 MB.

## Test

`TooSmallHeapTest` sends such a batch to a small replica, and has a small voter index it. Each must stay up, name a
heap, and serve the batch with that heap. Without the check, the replica ends with exit code 3.
