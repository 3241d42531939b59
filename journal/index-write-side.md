# The index's write side

## The problem

In [the baseline](baseline.md) every node paid 3.9 µs an append for the memtable and 7.2 for flushes: 33 µs in all, of a budget of 14.
One flush thread capped the store near 215,000 appends a second. All voters flushed at the same moments. And checking a copied index took longer than building it.

## The result

**The budget is missed.** These are profiled on-sales at the full rate on one machine, one run each, in µs an append for all three voters. The two later runs include the upkeep of the tag summaries and of the filter of keys.

| | Memtable | Flushes | All |
|---|--:|--:|--:|
| The baseline, which was overloaded | 11.5 | 21.8 | 33.3 |
| Most of this work, also overloaded | 7.6 | 16.6 | 24.2 |
| All of it, carrying the rate | 6.1 | 12.6 | 18.7 |

## How it was measured

`WriteBenchmark`, among the index's tests, feeds ready-made batches of 120 appends to an index of a real node's size. Its on-sale has 1.75 events, eight postings and a key for each append.
The machine was shared, at a load of 25 to 65 on 32 cores, and **the same code took from 1.3 to 2.5 µs** as that changed. So these are single runs, and only two builds that ran side by side compare well.
The parts' times are from a profiler. The old and the new build were not timed alternately on a quiet machine.

## The roofline

A random load from an array of 4 MB or more took 160 to 220 ns, and **20 to 40 ns even when nothing depended on it.** A core here has its 1 MB of cache and little else. So misses are counted, not instructions.

| For an append, in µs | Floor, by arithmetic | Old | New |
|---|--:|--:|--:|
| Memtable: a slot for the key, two lines for each of 4.25 tags, and nine names to hash twice | 0.5 | 2.8 | 2.5 at a like load; 1.3 to 2.1 otherwise |
| Sort, gather and write two entries, of which RocksDB's writer takes 0.4 | 0.6 | 1.5 | 1.15 |
| Read them back | 0.1 | 1.22 | 0.42 |
| Read the tails that may need sealing | | 0.32 | 0.22 |
| Caches and filters: once `TailCache` and the filter of tags, now [the summaries](cold-index.md) and the filter of keys | | 1.1 | 2.6 in a cluster |
| Bytes allocated | 100 | 1,400 | 270 to 330 |

The old figures for the files had an easier load, in which a hold's second step came at once.

## What was done

| Change | Its own gain |
|---|---|
| Names enter in groups of 256, and each step of the insertion is a short loop over the group. Types are looked up once, not twice. Long posting lists have their own arrays. | 2.8 to 2.5 µs. A memtable holds more, since a long list's old copies are garbage. |
| The events of a block are touched before they are scanned. Another core unpacked them. | 2.71 to 2.35 µs, side by side, with 260 bytes of data an event |
| New files are read back by our own reader of RocksDB's blocks, into reused buffers. RocksDB still verifies their checksums. It now checks the block index too. | 1.22 to 0.58 µs |
| New postings are left uncompressed until their first merge. | About 0.25 µs, of which half is in reading back |
| Entries go to RocksDB through native buffers, with no array for each. | About 0.15 µs, and most of the garbage that was not `TailCache`'s |
| A term with few postings is elected for sealing a quarter as often, and the elected are read in order. Such a tag's tail gets about four times as long before it is sealed or swept. | 0.32 to 0.22 µs with cached files. On a long log these are reads of the disk. |
| In a hurry the keys, the slices of postings, the derived structures and the next memtable's sort run side by side. | With the sort, and the steps after the ingestion, from 589,000 to 668,000 appends of `spread` a second, on eight cores. |

Those rates run until the last full memtable is in the files. With the on-sale's larger appends the one writer is the limit: it took 477,000, 630,000 and 707,000 a second in three runs, and the first two were flushed at 407,000 and 505,000.
Spelling names on a second thread would take about a third off it. That existed for catching up, made a group of arrays for every 64 names, and was removed.

### No stall at a swap

The writer used to allocate the next memtable itself, over 100 MB, and to copy arrays as large while the first one grew. The longest batch took 82 and 259 ms in two runs.

| Option | |
|---|---|
| Arrays in pages, and a hash table in segments | One more load in every look-up. Not built. |
| Always allocate the largest size | An idle node would hold it. |
| **Never grow a large array.** End that memtable early, and have another thread allocate one twelve times its size. | Two small flushes more while the load rises. The batch that swaps took 0.4 to 0.9 ms of processor time, against 0.25 for any other. |

### Taking turns

| Option, weighed by argument | |
|---|---|
| A random size for each memtable | Two of three still meet by chance. |
| Cut each node's first memtable short | The offset is lost at a restart. |
| **End memtables on a grid of positions, shifted by the voter's rank** | No messages, and it mends itself. Memtables are up to about a third smaller. Nodes whose estimates fall on two sides of a step use different grids, and are then as if random. |

Flushes for age use a grid of times. What this does for the buyers' tails was not measured by itself.

## Checking a copy

Checking the index of 8 million appends took 50 s, and 99 s of processor time. **Four fifths of that was a look-up for each entry,** which shows that no filter hides it, and which asks every sorted run.
And the work was cut at the files' first keys, so all random keys fell to one thread.

| Option | |
|---|---|
| Look up only a sample | Weaker: one wrong bit of a filter hides one sale. |
| A database for each file, or writing the files anew | By arithmetic, as dear as a rebuild. |
| **Walk each table once, and ask its own filter and index for each key** (`TableProof`) | 0.4 µs an append, where look-ups took 9.7. It needs RocksDB's hash, for which there is no library. |

A table that cannot be proved is not called damaged: every entry is then looked up, as before. So are keys of over 128 bytes, and one in 1,024 of the rest.
The check now takes **9.2 s, and 24 s of processor time,** on the same three cores. Building that index takes 34 s of processor time, without reading the log. Most of what is left is RocksDB's iterator.
The audit of a running node still looks up every entry, since its tables come and go.

`CopiedIndexFilesTest` kills the source of a copy and expects a second copy. It relied on the log taking far longer to fetch than the index. Compressed, its log is 24 MB against 19, so the receiver
rightly indexed the log while the source restarted. Its events now have their full size, which makes 61 MB, and it asserts that premise.

## Compaction was left as it is

A merge of ten files cost 0.6 to 0.9 µs for each entry. Without the read-back and the checksums in memory it cost 0.5 to 0.8, which is within the noise, so they stay.
With memtables of 16 MB, merges took 2.5 µs an append over the first 6 million. A run of a minute at full size ends before the first merge, and **so flatters the index.**
On a long log a random key is rewritten about seven times, which by arithmetic is 5 µs an append on each node. Only more sorted runs would lower that, and they make cold look-ups dearer.

## What failed, and wrong guesses

- *That overlapping the misses would make them free.* It took a tenth off the memtable, where we expected half.
- [A list's first postings beside its size](paths/index-posting-rows/README.md), to save one miss in five: 1.94 µs against 1.83, side by side.
- Touching the ends of long lists ahead: 2.11 against 2.11.
- *That the safety checks made merges slow.*
