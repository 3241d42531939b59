# One filter in front of all keys

## The problem

Every append asks whether its idempotency key is known, and the answer is almost always no. For a key with a time in it,
`RecentKeyFilter` said so from a list of the newest keys. Any other key had to ask a Bloom filter in each of RocksDB's runs: 21 to 69 µs with
[mended partitions](cold-index.md), on a pool's thread, since it might read the disk. On [the model of 30 billion events](aged-model.md) that was every append.

The floor is one cache miss, 0.1 to 0.3 µs, and about 10 bits a key for 1% of false positives. A prototype had shown 180 ns for one flat filter of 27 GB. It could not grow, and was not saved.

## Growing

| Option | |
|---|---|
| One flat filter, built again larger | It needs both in memory at once, 27 and 40 GB, for hours. A crash loses the work. |
| A stack of filters, each twice the last | A probe for each, and their false positives add up. |
| Pages chosen by hash | Building one page takes a scan of all keys. |
| Fingerprints that give up a bit at each doubling | From a thousand keys to 18 billion is 24 doublings, and a key has 12 bits. |
| **Pages chosen by name** | One page is one range of RocksDB. Growing, the first build, repair and saving are then the same step, and need room for one page more. |

Only the last was built. Its price is a binary search before the probe. Pages have one size and their borders move, like a B-tree's leaves, so nothing
needs to estimate how many keys a range has or where the next ones will fall. A page's fullness is the share of its bits that are set, which a replay cannot count twice.

Time-ordered keys fill only the last page. When memory is short the idle pages go, so a small node still answers new UUIDv7 keys from memory, and `RecentKeyFilter` is deleted.
With random keys no page is idle, and all are left to overfill. By the formula that is better than dropping some: with 20% too little memory 3% of new keys read the disk, not 20%.

## Restarts

With random keys each flush changes every page, so pages cannot be saved with each flush.

| Option | |
|---|---|
| Build it at each start | Hours |
| Replay the log from the pages' position | About 155 bytes to read and unpack for each key, and the index cannot read the log. |
| Scan only RocksDB's newer files | An ingested or merged file may have the sequence number 0, so "newer" cannot be trusted. |
| Keep each flush's keys in RocksDB, atomically | A new kind of entry, which the previous release's audit refuses |
| **A journal of each flush's keys, synced before the ingestion** | 19 bytes a key. A journal whose flush never happened only adds keys, which is harmless. |

A journal names the checkpoints before and after it, and a checkpoint holds the log's hash. The pages count only if journals lead from the manifest's checkpoint to RocksDB's. That one rule covers a crash,
an old or mixed copy, another history, a restore, and a run of the previous release. In all but the first the filter is built again whole; it does not catch up.

Journals may grow to a quarter of the changed pages' size, and then the stalest page is saved. By arithmetic that writes 95 bytes for each random key, 11 MB/s at the peak.

## Who leads

A voter that is loading its filter is unfit to lead. One that is building it is not: after an upgrade all voters build for hours, and a planned handover would find no successor.

## What it costs

[`Costs`](paths/key-filter/Costs.java) ran on a model of 50 million events with 30.6 million random keys, on a machine with twice as much load as cores. Trust the counts; the times are too long.

| ns of CPU for each key | Three runs | Calls to read a file |
|---|--:|--:|
| A new key, without the filter | 69,086, 33,237 and 21,231 | 0.08 |
| A new key, with it. 0.2% still ask RocksDB. | 520, 467 and 427 | 0.0006 |
| Loading, at 14.8 bits a key | 3.1, 2.6 and 1.8 | |
| Building from RocksDB | 1,172, one run | 0.009 |
| With 1,700 made-up pages of 4 MiB, as many as 18 billion keys have: adding | 480, 297 and 678 | |
| The same: a probe | 707, 969 and 730 | |

In a profile of the full on-sale on a short log, looking keys up and keeping the filter took 1.0 µs an append on a follower.

**Growth is the largest cost, and the model does not show it.** A page is built at 14 bits a key and again at 10, so a random key is scanned 3.5 times in all: about 4 µs an append on each node, averaged over months.
It comes in sweeps, each time the log has grown by 40%, at half a core at most. A time-ordered key is scanned 1.4 times. The scan makes three native calls and an array for each key.

## What failed, and wrong guesses

- [Huge pages](paths/key-filter/huge-pages.patch) gave probes of 642, 566 and 839 ns, and additions of 816, 353 and 292: nothing beyond the noise. Setting up 7 GB took 19 s in the kernel. They are left out, and deserve a quiet machine.
- We expected a probe to stay near the flat filter's 180 ns. With 1,700 pages it took four times that, on that busy machine. We suspect the loads of the page's objects and borders.
- We meant to size each page by its keys. The last page of time-ordered keys is nearly empty when it is cut, and takes every key of the next flush.
- The planted bug, a filter that takes no keys from flushes, was not caught at first. Each node's own audit found it within seconds and rebuilt the index, and a short run seldom asks for a key that has left memory.
  The bug now switches those checks off too, and every run ends by asking each node for its first keys. It was then caught in three runs of three.

## What it does not cover

Two flipped bits in one word pass its parity. The audit finds a key that they hide, but only when it comes by.
