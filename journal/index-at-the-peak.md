# The index at the peak

## The problem

On the aged model the machine [lacked cores](where-the-time-goes.md). Flushes, merges and upkeep took 3.8 on three voters and did not notice a crowd, and fans whose counts missed the memory took another 1.1.

## How it was measured

[`Follower`](paths/index-at-the-peak/Follower.java) is one voter's index at 120,000 appends a second, with memtables of full size, on the model of 50 million events. One thread makes all of an append's look-ups.
It ran on four cores of a busy machine under a profiler, where **unchanged code varied by half between runs.** So builds ran side by side, or are compared by shares of a profile. Each figure is one run.

## The roofline

An append has a key, eight postings and 1.5 tags that are new to its memtable. That is 2.5 entries of a table and 1.5 summaries. A miss of the processor's cache costs 0.1 µs, or 0.03 if it overlaps with others.

| µs an append on a voter | Floor, by arithmetic | `2903aa6a`, in ten minutes | What the rest is |
|---|--:|--:|---|
| Applying | 0.5 | 2.1 | [Misses](index-write-side.md) |
| A flush: sort, gather, write and read back | 0.7 | 4.7 | No part has over a quarter: postings 31%, the cache of summaries 24, their run 22, keys 15 |
| Merges of tables, at one pass | 0.4 | 6.5 | More passes, each of which is done twice, once as its check |
| Upkeep | 0.4 | 3.5 | Half of it builds the filter of keys, since this small index trebled |
| Look-ups: about 20 lines of memory | 0.6 | 6.7 | Dependent misses, in five memtables and ten runs |

**The floor is missed five to ten times, and still is.** The large gains came from work that is no longer done. What is left is spread thinly.

## What each change gains

| Change | Its own gain |
|---|---|
| [Ids packed as numbers](packed-counts.md#ids-as-numbers), and counts that take their filters' room | With `history --aged --scale 0.1`, appends that needed a witness fell from 8.6% to 0.3%, and a follower's reads from 0.19 to 0.08, of which 0.06 are the scrubber's. At full size, beside other changes, reads fell from 0.21 to 0.10 an append, and a follower's cold look-ups from 0.55 to 0.17 cores. |
| [Later and more even merges](index-compaction.md#later-and-more-even) | In ten minutes, 6.5 to 3.9 µs an append, and merges wrote about half as much. **It is no gain in a run of 30 s:** at full size merges there rose from about 0.6 to 0.9 cores a voter, with native LZ4 and before the heads below. With those, at `a3107363`, they took 0.66. |
| [Resting in a backlog](background-work.md#a-backlog) | [Measured later:](background-work.md#a-flush-that-was-always-late) it held only for a flush with time to spare. |
| Native LZ4 in the checks of tables | Unpacking was 21% of a merge's check, and was 4% with it. **It was [taken back](bugs/a-kill-left-a-copy-of-lz4.md).** |
| The check of a merge orders its inputs by the first 16 bytes of their keys | The check took 1.59 times as long as the merge in RocksDB, and takes 1.34. Merges of summaries compare so too, which was not measured. |
| A name is placed in a run by the first 16 bytes of its fences | 1,402 samples to 883, side by side, which is 4% of the look-ups |
| Counts are packed without decoding their summaries | 16% of the packing, side by side |
| A native slice for each length; random keys stay uncompressed until their first merge; a cached record's second line is touched ahead | 1 to 2% of a flush each, and 4% together |
| The builder of the filter of keys adds them in groups | Single additions were 17% of a build. Not measured afterwards. |
| Merges of summaries take half of the time, not a quarter, beyond 16 runs | On busy cores a quarter was 0.15 of a core, and ten minutes piled up 24 runs. A shorter run on fuller cores then had at most 18. |

## Ten minutes

Neither build ever stalled: at most 3.8 million events were unflushed, and the cost of a flush did not grow. **But reads did, in both,** from none to 0.6 an append. The young runs' filters and counts grew to fill
the 110 MiB that this trial had, and the model has no more to spare. A real node has sixty times that memory for the same young runs. Ten minutes at full size were not run.
On five machines with the usual model, the counts lacked 1 to 12 MiB from 80 s on, and flushes that were already late took a whole core in the crowd. So both remedies fall short there.

## What failed, and wrong guesses

- *That a Rice code and Elias-Fano would save a fifth at once.* It was 3%, because one fan in nine has a longer name, which cost every name of its chunk six bits. Chunks of one length mended that.
- *That more runs alone would do.* With the old choice of inputs, 40 runs in place of 20 lowered the rewrites only from 6.9 to 6.4 ([`policies.py`](paths/index-at-the-peak/policies.py)).
- *That no merge would fall into a run of 30 s any more.* The model is built with the node's own policy, so we suspect that it now starts with more young runs. We left that as it is, since a real peak nearly always has a merge under way.
- [Room in the cache's records,](paths/index-at-the-peak/room-in-records.patch) so that an update need not move them: 4,038 samples against 4,008, side by side.
- **Not caching counts that came from memory.** By the profile it breaks even in the first minute, in which a third of the fans come again, and loses afterwards. Not built.
- **Writing RocksDB's tables in Java** would save about a tenth of a flush. Not built, since the previous release must read them.
- **Cheap limits first** is still not built. With the fans in memory it has no read to spare.
