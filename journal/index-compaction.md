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

## The price

A merge of the largest runs needs as much free disk again while it lasts. If there is none, flushes wait and questions
are still answered. The levelled settings are in `paths/index-levelled-compaction`.
