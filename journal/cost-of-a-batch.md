# What each voter pays for a batch

## The problem

An append of the on-sale cost 175 µs in all processes, against a target of 90. In a profile at the full rate, about 12 of a follower's 34 µs were in the index and in reading batches:
3.8 for look-ups, 3.5 for flushes, 2.1 for the memtable, 1.4 for unpacking and hashing, 0.6 for merging summaries and 0.5 for matching subscriptions. Every voter pays most of that.

## The result

**A voter saves about 0.7 µs, and the leader 0.4 more: by addition 2.6 of the 175.** No whole on-sale was run to confirm it, and its runs differ by more than that. Allocation did not move.

| Change | Before, µs an append | After |
|---|--:|--:|
| A read of the newest match stops at the first memtable that has its tag. It asks for the whole summary only if none of those events has a wanted type. | 1.01, 0.99, 0.96 | 0.46, 0.44, 0.45 |
| The filter of keys lies in huge pages, as the heap does. | 0.28, 0.28, 0.27 | 0.20, 0.19, 0.18 |
| A tag that no subscription names is passed over after one load from a small table. | 0.32, 0.33, 0.30 | 0.27, 0.21, 0.22 |
| The leader compresses a block with a table of 4,096 matches, not 32,768. The size is the same. One run, in which the settings took turns. | 1.91 | 1.47 |

Imports keep zstd's own table, since [their bytes are pinned](format-4.md).

## How it was measured

[`MakeBatches`](paths/cost-of-a-batch/MakeBatches.java) writes 6 million appends with the on-sale's shows, seats, fans and data, 240 to a batch.
[`VoterCosts`](paths/cost-of-a-batch/VoterCosts.java) unpacks and indexes them at 120,000 a second, with a node's sizes, collector and limits on inlining, and makes a third of their look-ups.
Old and new ran side by side, on three cores of a busy machine, and the sums of their answers were equal. The same build took 7.1 to 8.6 µs as the load changed, so only a pair compares.
The three pairs took 9.24, 9.11 and 8.68 µs before, and 8.61, 8.49 and 8.04 after. [`MatchCosts`](paths/cost-of-a-batch/MatchCosts.java) and
[`ZstdSettings`](paths/cost-of-a-batch/ZstdSettings.java) timed the last two rows.

The driver flatters look-ups, which took 2.1 µs there and 3.8 in the cluster: it has no sockets to empty its caches.

## The roofline

| µs an append | Floor | Now | What holds it |
|---|--:|--:|---|
| Unpack and hash | 0.9 | 1.3 to 1.6 | zstd takes 0.46 in a warm cache, and SHA-256 0.43. Both are the format's. |
| Memtable | [0.5](index-write-side.md#the-roofline) | 1.5 to 1.9 | A tag is in five cache lines. |
| Flush | 0.7 | 2.9 to 3.4 | About ten passes over a memtable. The dearest, RocksDB's writer, takes 0.6. |

Of the 1,175 bytes that are allocated, about 700 are the plain batch, which readers share, and 170 the stored one. To reuse either, every reader would have to say when it has finished.

## What failed, and wrong guesses

| Tried | Result |
|---|---|
| *That the node's low limits on inlining slow these loops.* With the JVM's own: | 7.85 µs against 8.02 |
| Finding a type's row with no branch | Limits took 0.50 µs either way. |
| [Together](paths/cost-of-a-batch/small-steps.patch): room for four postings in a new list, touching a list's end, groups of 128 in a flush, and eight times larger shards in the cache of summaries | 8.41 against 8.50. A first pair showed a gain of 0.5, but the driver had counted the time of an unfinished flush. |
| zstd with matches of at least 6 bytes | 3% faster and smaller, but that may be owed to the benchmark's hexadecimal data. Left out. |
| zstd at level -1 | 0.4 µs less to pack and 0.2 to unpack, but 220 bytes an append against 163, which misses the log's target |
