# D4. A small voter could not start from its own backup

## How it showed

A voter with a heap of 60 MiB held 3.4 million small events. Restored from its backup, it ran out of memory at each
start.

## Cause

A restore wrote segments of 128 MiB whatever the heap, and a node keeps the offsets of its last segment on the heap. The
restore also read up to 32 MiB ahead.

## Fix

A restore sizes its writes and its reading ahead by its own heap. Whatever that heap is, a restore and an import end a
segment once it has 262,144 events and entries, whose offsets fit the smallest node.

## Test

`PortableLogTest`, and `ArchiveRestoreTest.aRestoreWithASmallHeapWritesTheSegmentsOfASmallNode`.

## Cost

A restored or imported log whose events are smaller than 512 bytes has more files than before: about 3,800 segments for
a billion events. The format is the same.

## Review

The first fix sized segments by the command's heap alone, so a restore or an import with the default heap still wrote a
folder that was too much for a small node. Making only the last segment small would not do, since a scrub, a repair and
compression hold the offsets of any segment. Hence the limit on every segment.

A voter with 60 MiB then served 3.4 million events that were imported with the default heap. Another served their restore,
also made with that heap, and scrubbed all of it.
