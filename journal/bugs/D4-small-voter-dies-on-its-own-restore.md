# D4. A small voter could not start from its own backup

## How it showed

A voter with a heap of 60 MiB held 3.4 million small events. Restored from its backup, it ran out of memory at each start.

## Cause

A restore wrote segments of 128 MiB whatever the heap, and a node keeps the offsets of its last segment on the heap. The
restore also read up to 32 MiB ahead.

## Fix

A restore sizes its segments, its writes and its reading ahead by its own heap, as an import sizes its segments. The
guides say to give it the node's. A folder that was restored or imported with a much larger heap than the node's can
still be too much for that node, and must then be made again.

## Test

`ArchiveRestoreTest.aRestoreWithASmallHeapWritesTheSegmentsOfASmallNode`.
