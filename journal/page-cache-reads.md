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

## At full size

**At full size the gain in processor time did not show.** `./kestrel bench onsale --seconds 30` ran on 32 cores, alternately on `66fc8a7e` and on `c7f3abd0`, which has these reads
and also [inlines less](warm-up.md#a-compiler-that-never-finishes). Each cell gives them in that order. Every audit passed.

| | First pair | Second pair | Third pair |
|---|--:|--:|--:|
| Seconds that all cores together waited for the host | 1,458; 1,495 | 1,315; 1,123 | 255; 282 |
| The floor's p99 (ms) | 57; 35 | 18; 10 | 5.2; 4.1 |
| Committed a second | 51,404; 63,558 | 76,242; 92,442 | 121,300 in both |

In the first two pairs the host took about half of the cores. Both builds fell short, and each run left 0.6 to 1.2 million calls unanswered.
In the third pair every call was answered:

| | Worst group's p99 (ms) | Bystanders' | Subscribers' | Cores for 100,000 a second | KB allocated an append |
|---|--:|--:|--:|--:|--:|
| `66fc8a7e` | 639 | 153 | 111 | 18.2 | 26.0 |
| `c7f3abd0` | 159 | 57 | 40 | 18.1 | 25.5 |

The tails are shorter, but one pair does not prove it: `66fc8a7e` alone has [ranged from 97 to 1,060 ms](earlier-runs.md#66fc8a7e-in-its-first-rush-against-the-first-version).

## What it costs

- A second descriptor for each file of the newest 128 segments, since Java does not show its own.
- It works only on Linux, and on file systems that have the flag. Elsewhere, and on nodes with under 128 MiB of heap, reads take the pool as before.
- The fault run's file system is not a real one, so `torture` does not take this way. `CachedEventTest` gives it changed, swapped and truncated files.
