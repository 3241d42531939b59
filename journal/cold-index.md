# Cheaper cold look-ups in the index

On [a model of 30 billion events](aged-model.md) a cluster commits a third of its rate at best, and most of its time goes
to look-ups. Each change here is measured by itself, alternately with its parent.

## Filter partitions of 4 KiB, not 164 bytes

We had set `block_size_deviation=99` to [keep the rules out of look-ups' blocks](bugs/look-ups-unpack-the-rules.md), and
believed that it cost only emptier blocks. RocksDB also sizes the partitions of filters by it: 1% of 16 KiB. Such filters are
26% larger on the disk, and far larger in the cache, where each partition is an entry. So a cache that should have held
them all did not. The setting is back at its default, and metadata blocks have 4 KiB, so that a miss reads one page.

### What it gains

[`LookUps`](paths/cold-index/LookUps.java) writes a thousandth of the real index: 18 million random keys and 6 million tags in
seven runs, 680 MB, with a thousandth of the advised cache, 48 MiB. One thread makes 30,000 look-ups of each kind, after as
many to warm up, and checks whether each is found. Reads are calls to the kernel, which the page cache answered, so the times
leave out the disk's share. The machine has far fewer cores than its load: trust the reads, and the times only roughly.

| Run | Files | New key: reads, µs of CPU | Known key | Cold tag | Load |
|--:|---|--:|--:|--:|--:|
| 1 | Parent | 3.84, 43.8 | 2.70, 49.7 | 2.42, 43.8 | 114 |
| 1 | New | 0.24, 23.0 | 1.03, 63.7 | 1.02, 42.8 | 111 |
| 1 | The parent's, rewritten | 0.25, 17.6 | 1.03, 28.3 | 1.02, 26.9 | 109 |
| 2 | Parent | 3.84, 43.7 | 2.70, 43.1 | 2.42, 35.1 | 107 |
| 2 | New | 0.24, 20.1 | 1.03, 33.5 | 1.02, 29.1 | 106 |
| 2 | Rewritten | 0.25, 17.6 | 1.03, 17.2 | 1.02, 15.2 | 104 |
| 3 | Parent | 3.84, 29.1 | 2.70, 37.1 | 2.42, 29.5 | 106 |
| 3 | New | 0.24, 11.6 | 1.03, 31.6 | 1.02, 31.0 | 105 |
| 3 | Rewritten | 0.25, 13.8 | 1.03, 22.1 | 1.02, 20.2 | 101 |

A new key takes a sixteenth of the reads and half the time. A known key and a cold tag take 40% of the reads, and in these
runs their gain in time is within the noise. No cluster was measured.

### Keeping the rules out

RocksDB adds an entry of any size to a block that is under 90% full. So something must fill the block before the rules.

| Option | |
|---|---|
| Keep the setting, with metadata blocks 100 times as large | The partitions of the block index would have 400 KB. |
| An entry of padding | A new kind of key, in indexes that are copied to nodes of the previous release |
| Cut files at each kind of key | Several times the files on a small node, and RocksDB does not cut those of level 0. |
| **A first part of the rules that is only just a block long** | Rules could already be in parts, so the format stays. A look-up of the last tags unpacks at most 4 KiB of rules and one more rule, of up to 66 KB. |

Rules that the previous release stored as a large value are stored again at the first flush.

### Rewriting old files

The oldest runs are not merged for months. `FileRewriter` has RocksDB compact each old file by itself into its own level, which is
as safe in a crash as any merge, and needs room for one file. It shares compaction's cap on writes, begins a file only while no merge runs, and rests three times as long
as it works. Closing the index cancels it.

A marker in the folder would be wrong after a copy or a step back to the previous release, so each file's properties decide. They do not
give the size of a filter's partitions, but the old files also had index partitions of 16 KiB. A file with under 6 KiB of block
index, which is 1 to 2 MB, cannot be told apart, and stays.

### What it costs

- Writing the model took 20.2 s of CPU, against 20.9. It has 674 MiB, against 682. One run each.
- Rewriting it took 17.5 s of CPU, without rests. Extrapolated to 900 GB: 6.5 core-hours, over five days at the busy cap of
  8 MiB/s, and about a day on a quiet node. A checkpoint that is taken afterwards shares no files with an earlier one.
- An audit or a checkpoint that is under way keeps the replaced files on the disk. Beside an audit, a review saw 58 MiB grow to 106, and fall
  to 57 when it ended. That is within the room that an index is meant to have.
- A start reads the properties of every file once, in the background.
- A file that holds over 128 KiB of rules from the previous release is not rewritten. If a merge takes it without the newer copy
  of the rules, look-ups of the 4 KiB of entries before them unpack them again, until a later merge drops that value.

`FilterPartitionsTest` covers the reads, the rewriting beside look-ups, a close in the middle of it, and both layouts of the rules.

### What went wrong on the way

- A close waited for a cancelled rewrite to write its buffer at the capped rate. It now lifts the cap.
- Cancelling first has RocksDB flush its own memtable, which we never use. On a full disk that waited for ever: `FullDiskTest`
  hung in a close, after it had passed once. `avoid_flush_during_shutdown` removes that flush.

## A cap on cold reads

A prototype read 93,000 blocks a second with 16 reads in flight, and the log's syncs had a p99 of 1.7 ms. With 256 it read 131,000, and they took 8.8 ms.
A node's two pools can grow to 384 threads. So `ReadSlots` lets 16 of them read one device at a time, first come first served. Its own gain in a cluster was not measured.

- It lies inside `PendingReads`, through which RocksDB's look-ups, the tag summaries and the log already read.
- Only the pools' threads take slots. Replication, indexing and event loops read through the same code, and must never queue.
- A read that has taken 100 ms loses its slot, so hung reads do not shut out the rest.
- A thread that waits for a slot is not in the kernel's state D. `DiskWait` counts it, so the pool gets a spare thread for warm work. `PendingReads` does not, or a queue would look like a hung disk.
- A pool's read waits for a slot even if a cache below would have answered it. We did not try RocksDB's cache-only tier first: we could not show that it never reports a miss as an answer.

[The filter of keys](key-filter.md) and [the directory of tags](tag-directory.md) have files of their own.
