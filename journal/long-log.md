# A long log

`bench history` on machines of 8 cores, at **scale 0.15** (18,000 appends a second), with one voter, since a disk held only
one copy. The node had 2 GiB, page cache included, for 12.3 GiB of files. The disks were virtual and fast, so a cold read may
have come from their host's memory.

| 1 million → 100 million events | Median ms | p99 ms | Slowdown | Ready after a kill |
|---|---|---|---|---|
| Before the change below, for 30 s | 1.1 → 1.7 | 8.4 → 13 | 1.57 | 1.1 → 1.1 s |
| A later build, for 20 s, on three machines | 1.4 → 2.0 | 8.0 → 23 | 2.8 | 0.9 → 0.9 s |
| | 1.2 → 2.2 | 6.7 → 81 | 12 | 0.8 → 1.4 s |
| | 1.4 → 2.3 | 8.0 → 89 | 11 | 1.0 → 1.1 s |

**The slowdown of 1.5 is missed in every run,** and why the later ones are worse is not known: that build has the change
below and many others. On the long log the node used 4 cores. In the later runs it was also overloaded after its restart, with a
backlog and cold caches, and 26,000 to 81,000 calls were refused; all audits passed. The index took 21 bytes an event.

Three voters on one machine, at scale 0.08 with 1.5 GiB each, were no slower on 30 million events than on 1 million (p99 of 5
against 14 ms, which shows the noise). A killed leader was ready again in 1.7 and 3.1 s.

## Reading in order goes round the page cache

A new read view, a voter that catches up, a backup and the scrubber all read terabytes once. Through the page cache, that pushes out
the index blocks and recent events that purchases need. A scrubber that reads the cache does not even check the disk.

| Way | Verdict |
|---|---|
| Tell the kernel to drop pages after use | Needs a native call with a file descriptor, which Java's channels hide, and drops pages that others use |
| A cursor for each such reader | JRaft and paged reads ask for one entry at a time, and have nowhere to keep one |
| **Notice that a read follows the one before, and go on with direct I/O** (`Trails`) | No caller changes. A lone read costs what it did. |

Reading every batch of a cold log of 14.5 GB on one thread, checksums included, on two like machines:

| | MB/s | Left in the page cache |
|---|---|---|
| Through the cache | 291 | 14,545 MB |
| **Round it** | 1,385 | 55 MB |

These machines are slow to touch fresh memory, which widens the gap in speed. `dd` read a file just written at 4,100 MB/s. One client gets
about 1.1 million small events a second, or 120 MB/s, far from either; several can each read a range.

The first version leaked native memory; see [bugs](bugs.md). A test that watched the address space could not tell that
from the allocator's own growth, and was dropped. `bench history --cgroup` does catch it.

Where a file system has no direct I/O, the same code reads through the cache. The fault runs' file systems do so too, so
`ReadingInOrderTest` covers the direct way on a real disk.

## What a start reads

The last segment, the entries after the checkpoint, and the index's last unflushed parts. JRaft is shown the checkpoint as a
snapshot. Only the listing of segments grows with the log: 94,000 of them, as many as 30 billion events fill, took 0.5 s from
a file system in memory. `ThirtyBillionTest` runs real nodes across position 7 × 2³², and found nothing.

A new leader has no cache of its own to fill: every voter keeps the same index and answers its share of the decision reads.
Still, in that run of three voters the p99 was 41 ms in the 10 s after the election, the old leader's restart included. An
earlier one at scale 0.15, with the cores full, had 2.3 s.

## Compression would pay, and is not built

64 MB of a sealed segment of the benchmark's events, on one core of a busy machine:

| | Ratio, 300 bytes of data | Ratio, 16 bytes | Compress, MB/s | To read one event, µs more |
|---|---|---|---|---|
| LZ4, 4 KiB blocks | 2.3 | 2.0 | 480 | 1.4 |
| LZ4, 64 KiB | 2.6 | 2.2 | 600 | 19 |
| Zstandard 1, 4 KiB | 3.1 | 2.6 | 190 | 8 |
| Zstandard 1, 16 KiB | 3.6 | 2.9 | 280 | 18 |

That would turn 12 TB into 3 to 5, for a third of a core at the peak. The data flatters it: the seats of one order carry the same
bytes. A first try gave 5.1 in place of 3.6, because releases also repeated their holds' data.

It is left out because repair rests on every replica having each entry at the same offset, so that damage can be overwritten where it
lies. Compressed segments need a second format, with its own repair and a crash-safe swap, and those need fault runs of their
own. A file system that compresses needs none of that.
