# A decision's read, from the page cache

## The problem

A hold reads the latest event of each seat. That event is mostly seconds or minutes old: gone from the node's own memory, but still in the page cache.
An event loop must never wait for a disk, and Java cannot say whether a read would. So the loop found the position, gave up with an exception, and woke a thread of the
read pool, which found the position again. In a profile of `onsale`, the read itself was a tenth of what that detour cost.

## Options

`bench onsale --scale 0.5 --seconds 16 --no-floor` on 16 cores. Single runs, on a machine whose other cores had other work.

| | A follower, µs an append | All processes | Bystanders' p99, ms |
|---|--:|--:|--:|
| The pool, as before (two runs) | 39 to 41 | 196, 200 | 18, 18 |
| Read on the loop and hope. Unsafe, and only to find the limit. | 34, 35 | 185 | 13 |
| **Ask Linux for a read that fails rather than waits** (`preadv2` with `RWF_NOWAIT`) | 34, 35 | 185 | 12 |
| Keep more batches in memory | | | Not built: the log grows by 75 MB a second, and the page cache has it already. |
| Answer "the latest event" with its type alone, from the index | | | Not built. It would also help when the event is on a cold disk, but only callers who ask for it. |

The read is checked as any other is. Whatever is amiss, from a missing page to a bad checksum, sends it to the pool, where damage is reported.

## What it costs

- A second descriptor for each file of the newest 128 segments, since Java does not show its own.
- It works only on Linux, and on file systems that have the flag. Elsewhere, and on nodes with under 128 MiB of heap, reads take the pool as before.
- The fault run's file system is not a real one, so `torture` does not take this way. `CachedEventTest` gives it changed, swapped and truncated files.
