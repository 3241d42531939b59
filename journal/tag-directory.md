# A directory of tag summaries

## The problem

On [the aged model](aged-model.md) a cold tag cost over 100 µs. RocksDB asks a filter in each of a dozen runs, and unpacks a block in each
that has a piece of the tag's tail. The filter of all tags had given up at that size, so even an unused tag cost over 30 µs.
A prototype had shown that one sorted file of counts costs a read and little else. It had no upkeep, recovery or audit.
[The manual](../docs/capacity.md#tag-summaries) says what was built.

## Options

Only the last two rows were measured against each other. The others were decided on paper.

| Question | Not chosen | Chosen, and why |
|---|---|---|
| What an entry holds | The tag's whole summary, so that the newest wins and a look-up is always one read. Every voter would have to read each cold tag at each flush. | What its own stretch of the log adds. A flush reads nothing, and a fan who has come back lately costs a second read. |
| Applying something twice | A position in each entry; a manifest beside RocksDB's | A run is named for the two checkpoints that it lies between, and joins the chain only at its end. Writing it twice leaves one file. The cache skips a memtable if its entry's newest position is in it. |
| A crash | Catching up from the postings. They are sorted by name, so any gap costs a scan of them all. | The run is synced before the ingestion. A start keeps what leads back from the checkpoint, which also disposes of what another release or history has left. |
| Merging | Tiers throughout: a fan would lie in three to five large runs. Levels throughout: about 9 rewrites at each of five. | Tiers of four under one large run. A simulation of 75,000 flushes with no tag used twice rewrote each entry 12.7 times. |
| Building | A snapshot, and a join of tails with sealed blocks. It would keep replaced files on the disk for hours. | A scan of the tails with no snapshot, and a seek where a type's last event is not in the tail. The audit and older views use the same code. |
| Copying | Sending the files with the index. The receiver would have to audit them, which costs as much as building. | Building again |
| A failed checksum | Replacing the whole index, which takes the node out for hours | Only the directory goes. A wrong summary under a right checksum does replace the index. |
| Unused tags | Leaving them out of the cache | They are cached. A seat is read and then held, and on a long log its new run is not in memory. |
| The cache of summaries | [Buckets of 384 bytes](paths/tag-directory/BucketCache.java) with records end to end: 1.4 µs an append to keep up | A ring with buckets of one line, changed in place: 1.1 µs. One run each, from a profile's samples. We had expected half. |
| Reading | `O_DIRECT`: 32.2 to 32.8 µs of processor time for a cold page. `FADV_RANDOM`: 32.0 to 33.4. | Plain reads: 32.5 to 32.9. |

A summary also has the tag's last position but one, since a read of the latest event asks for two to tell whether it was cut short. A flag in each
row is kept free for a sum of amounts.

## What it gains

[`ColdTags`](paths/tag-directory/ColdTags.java) asks the aged model's index of 100 million events and 20 million tags, on one thread,
with the page cache dropped before each row. Both builds had the model's shrunken caches. It checks each answer roughly. This is **one run of
each,** at a load of about 60 on 32 cores. Times are the thread's processor time, with the kernel's.

| | Before: µs, reads, bytes allocated | With the directory | The same, from the page cache: µs |
|---|--:|--:|--:|
| A cold fan's balance | 121, 0.90, 1,228 | 39, 1.04, 775 | 15 |
| A cold fan's summary | 86, 0.77, 1,274 | 36, 1.04, 177 | 11 |
| A cold seat, among 100 shows | 33, 0.04, 1,040 | 4.9, 0.02, 72 | 2.6 |
| An unused tag | 38, 0.04, 565 | 3.4, 0.01, 74 | 2.4 |
| A warm fan, among 300,000, with empty memtables | 0.56, 0, 543 | 0.30, 0, 0 | 0.44 |

**The target of 15 µs is missed, and the kernel takes the rest:** a bare read of a cold page cost 32 µs in the same minutes, where the prototype
had measured 11. The reads did not fall. RocksDB's cache held a share of the model's fans, which it would not on a real log.

### Warm look-ups still cost too much

In the first full `onsale` on fronts, which was overloaded, summaries took 4.5 µs an append on a follower: 2.0 in the runs, 1.3 in memtables and 1.0 in
the cache. With 6 million tags and three fronts, many look-ups are a tag's first on their node. That is about 15 misses of the processor's cache for
each run that has the tag, and five for each that does not. The roofline of a cached look-up is two, and two more for each memtable.

A look-up now touches the memtables' slots and all filters first, so that those misses overlap. [`WarmTags`](paths/tag-directory/WarmTags.java) suggests a
gain of a sixth, and does not prove it:

| Pair | Before: first look-up, second, in µs | After |
|---|--:|--:|
| One after the other | 3.0, 0.66 | 3.8, 0.87 |
| Side by side, at a load of 250 | 4.8, 1.16 | 4.6, 1.19 |
| The same | 4.2, 0.98 | 3.4, 0.69 |
| The same | 5.1, 1.50 | 3.6, 1.03 |

Not tried: looking up a bundle's tags together; a hash index in each block; letting a read of the latest event stop at the first memtable that has it.

## What it costs

From `WriteBenchmark` and that on-sale, in µs an append on a node: writing the run 0.4 to 0.7, merges 0.3 to 0.6, and keeping the cache up 1.1 if it holds every
tag. The model's directory took 35 s of one core to build, and has 19 bytes a tag, twice the prototype's.

## What went wrong on the way

- A look-up that a flush overtook counted that memtable twice, once in the summary and once in memory. The tests with threads found it before it
  landed; the simulation could not have. `SummaryLookUpTest` now forces it.
- File names first had a hash in hexadecimal. The fault tools tell kinds of file apart by what is not a digit, and would have taken each run for a kind.

## In the aged model

`AgedTags` builds five runs from the model's RocksDB files. The young ones cover a thirty-second of the log, and have 7% of the oldest's bytes, where 12.5% sets
off a merge. The directory's memory is a sixtieth of 12 GiB. What the model still gets:

- Its fans are in fewer young runs than real ones might be, if buyers come back soon after a purchase.
- A long run's own flushes set off the merge into one run, which a real log has once in 3 billion events. It pays for that merge, and has cheaper look-ups afterwards.
- Its positions are shorter, so a page holds about a fifth more tags.
