# The index compacts in tiers

## The problem

The index shares a disk with the log, whose syncs are on the way of every append. The spike found levelled and tiered
compaction close in bytes written, and levelled twice as fast to read, so we began with levelled. At 20M events it looked
fine. At 100M it wrote 14 times the index's size, and the build ran against the cap on compaction's writes.

## Options

`IndexBenchmark`, `onsale`: 100M events at full speed, then 12M more at 200,000 a second with questions. One run each, on a
machine at a load of 50 to 80. The bytes are exact and the times rough.

| | Levelled | **Tiered, 20 runs** |
|---|---|---|
| Written in all | 29.5 GB | 9.0 GB |
| Final size | 2.1 GB | 2.1 GB |
| Build, events/s | 313,000 | 799,000 |
| Three counts on a fan, mean / p99 µs | 87 / 649 | 43 / 212 |
| Longest wait to add a batch, in the second phase | 1.7 s | 4.5 ms |

Levelled was still working off the build during the questions. Once settled it has fewer runs, and should read faster.

## Why it differs

Every flush touches fans and seats all over the key space, so levelled compaction rewrites a whole level to take in a few
small files. Nothing here is ever deleted, so that work wins back no space.

## Its pace

Long trials of `spread` failed at rates that a fresh cluster carried with ease. At 200,000 purchases a second the p99 was 10 to 50 ms for 90 s, and then
225 to 1,450 for 25 s. The profile of those seconds showed the first merge, on three threads of each node at once, since all
nodes flush the same parts at the same time: 6 cores in all. Appends then waited long enough to go stale, which cost the leader one more.

There was a cap, of 96 MB a second, and it had never been reached. *We had guarded the disk, and merging is bound by the processor:* a key takes
about 1.2 µs, and short posting lists come to about 10 MB a second on a core.

| Option | |
|---|---|
| One thread for a merge | RocksDB's Java interface cannot change that while it runs, and a node that catches up needs several. |
| The lowest priority | On full cores it would get nothing, and look-ups would get dearer just then. |
| **A cap of about one core's worth, which doubles as files pile up** (`CompactionPace`) | The same run: 15 to 87 ms in the seconds sampled from 90 to 160 s. One run each. |

The merge then takes twice as long, and look-ups ask more files meanwhile. A quiet node merges eight times as fast, and one that is far behind 32 times.

## Later and more even

At the full rate, merges began at 20 runs, took in every run of like size, and filled each wait with merges of two or three. [`Plans`](paths/index-at-the-peak/Plans.java) plays the real planner on sizes alone,
with flushes of two files and merges at the node's pace. Each cell has how often a byte was rewritten, and then how many runs a look-up met on average.

| At the full rate | The model, 10 minutes | The model, an hour | From empty, 18 hours | 61 hours |
|---|--:|--:|--:|--:|
| Before | 3.8; 29 | 4.9; 29 | 5.2; 31 | 14.9; 71 |
| 28 runs, and the inputs whose sizes have the highest entropy | 0.95; 27 | 9.1; 37 | 25; 114 | |
| The same, among merges that RocksDB can cut into tables | 0.95; 27 | 2.7; 31 | 6.2; 32 | |
| **The same, with a bonus for the empty levels that a merge frees** | 0.95; 27 | 2.7; 31 | 5.0; 34 | 7.1; 36 |

The files of one flush count as one run, and so do the inputs of a merge that is under way. A merge of at most a quarter of a table is still made at 20 runs, so small and quiet indexes are as they were.
*We had overlooked the 24 levels:* once all were taken, the second row rewrote its growing top run again and again. Thirty runs were a little better than 28, and broke `MergePlanTest`'s bound on look-ups.

A large index at rest keeps up to 27 runs, where it kept up to 19. A byte costs more in a merge of many inputs, so at the same cap on bytes such a merge takes more of a core while it lasts.

## The price

A merge of the largest runs needs as much free disk again while it lasts. If there is none, flushes wait and questions
are still answered. The levelled settings are in `paths/index-levelled-compaction`.
