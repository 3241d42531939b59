# A model of 30 billion events that starts cold

## The problem

[The first model](thirty-billion.md) appended 40 million events through the real index. That was slow to build, and too kind:
the page cache held all of it, the warm-up had touched most fans before anything was measured, and the on-sale's fans were all the fans there were.
It could not say how many disk reads an append takes, which is what limits the real thing.

## What it is now

| Part | In the usual model | How |
|---|---|---|
| Keys | 300 million UUIDv4 | Made up in order, and written straight into seven sorted runs with the index's own encodings and RocksDB settings |
| Fans | 25 million, of 12 to 30 postings. The on-sale's 4 million are spread evenly among them. | A sealed block and a compacted tail in one run, and on average a third of an addition in a younger one |
| Seats of shows that are over | 75 million, between the on-sale's shows | Additions, in the run of their show's age |
| The log | A hold and a release for each of 3.2 million seats, shuffled, in 1,562 compressed segments | The real log and index modules, on top of those runs |

Nodes run `kestrel node` with five sizes shrunk: the index's cache, the filter of keys, the tag summaries' memory, the size of the index's files and the log's open files.

## Options

| Question | Tried or weighed | Chosen, and why |
|---|---|---|
| How to fill the index | Through `EventIndex.add`: it needs the 500 million events, which are 50 GB even with no data. | Directly. The usual model took about two minutes on four cores of a busy machine, log included. It has 6,339 index files in 11 runs, 25.8 bytes an event, and 14 GB in all. |
| Where the made-up entries point | Before the log's origin, at real positions up to 30 billion. **That failed:** a node clips every query at the origin, so it saw none of them, and each balance took a further rank at the origin, which no real store does. The audit's question about the past found it. | Into the short log, many to a position. An on-sale counts them, and never fetches an event through them. |
| The node's own audit of its index against its log | Slowing the scrubber so that it never finishes would hide its cost, which is a tenth of a core. | One key is chosen so that the made-up entries' digest sums to zero. The audit runs and passes, and so proves that every entry is well formed. A run fails if any node rebuilds its index. |
| The page cache | A memory cgroup needs rights, and also caps the heap. Direct reads need a change to the product. | The driver drops the model's pages every 100 ms. On four full cores a sweep took 190 to 260 ms and a quarter to a half of a core, which `pageCacheSweepMs` reports. |
| Disk for three voters | Three copies are 40 GB. | Hard links to files that never change |
| What "cold" means | New processes would measure the compiler. A pause before the on-sale would leave its first second without releases. | The running load turns to fans and seats that the warm-up never touched. |
| When to begin | At first the warm-up began as soon as the nodes were ready. They were still opening their 6,339 files a minute later, and at 30 appends a second the p99 was 800 ms. | It waits until they have stopped opening files, and reports that as `openingFilesSeconds`. |
| When to build it again | A version number would be forgotten at the first change to RocksDB's settings. | A checksum of the classes of the index, the log and the model |

### How many runs

We meant to write 20 runs, each 1.5 times the next. **That state does not occur, and does not last:** once RocksDB merges the youngest runs, their sum
outweighs each older one in turn, and it merges the whole index. So we ran 8,000 flushes through RocksDB with the node's settings. The count is a sawtooth up to 20, with a mean of 10.9 to 12.3.
Behind the fresh flushes lay 3 to 7 old runs, such as 56, 116, 240, 496, 1,984 and 4,096 flushes. A simulation of its picker gave the same runs at 1,000, 2,000 and 5,000 flushes, and 7 old ones at 75,000.

The model has seven old runs, and the node's own flushes make the sawtooth. They differ by only 1.3 times, so that the youngest outweighs what a run adds. That is harder than the real thing, whose small runs fit the cache.

## What the model gets that a real log would not

1. **Fans lie close together.** One in six is active, so a block that is read for one holds about ten more. With 1.5 billion fans it would hold none. The page cache cannot use that, but RocksDB's cache does, with whatever its filters leave of 819 MiB. By arithmetic the fans' tails take about 1 GB. This is the largest gift, and it grows as filters are made smaller.
2. **A page survives for up to one sweep,** and the voters of one machine share it. So a follower's read of a seat can spare the leader's. `fileReadsPerAppend` counts the reads that were asked for, and `--own-files` ends the sharing. That is not the default, because one disk would then serve three machines' reads. The kernel's read-ahead and each file's inode stay too. So do the files that a node writes during the run.
3. **Old events lie close together.** 30 seats share a compressed block, where each would have its own. At the full rate we reckon that one fetch in ten or twenty finds its block still in memory.
4. **The on-sale's seats are in the youngest runs,** whose filters are pinned. Their look-ups still ask every old run's filter.
5. **Whatever is loaded whole loads 60 times sooner:** filters at a start, and anything derived from the index. `votesSeconds` and `restartSeconds` leave that out. A start also lists 1,562 segments, not 94,000.
6. **A filter or table in memory is a sixtieth of the size,** so it misses the processor's caches and the TLB less. Anything with a size of its own must be added to `AgedModel.applyTo`.
7. **The head is 6 million, not 30 billion.** Positions take three or four bytes, not five. Anything that is sized by the head, and not by what the index holds, would be far too small; and anything derived that takes a new index for an empty one would miss the made-up entries. The audit asks for 100 old keys and 100 fans' pasts, and would fail.
8. **No large merge is under way.** A real store at its peak is nearly always in one, at 8 MiB/s or more. Neither tails nor segments are being compacted or compressed.
9. **Types, old shows, codes, closed keys and rules have no made-up postings.** An on-sale looks none of them up. The bots have no past, and no fan has a long one.
10. **Nobody holds an old ticket, and no old key is sent again.** So no fan is refused for the past, and no look-up of a key finds it in an old run.
11. **The files are open and the filters cached,** as far as they fit, and the warm-up has compiled the code. A node that has just started has neither; the kill at the end shows that.
12. **The whole-log read** covers only the short log.
13. **The disk may be virtual,** and its host may cache 13 GB where it could not cache 4 TB. Reads are counted all the same.

It is harder than the real thing in these ways: three voters share one disk's reads; every seat on sale has a past to fetch; a real machine's page cache would hold about 4% of the index;
flushes have their real size but small files; and the sweeps take a share of a core, which counts as the driver's.

## An independent reading

A review read the model's code against the recipe that it was built from. It changed nothing, and ran only [the baseline](baseline.md#the-aged-log).

**The model is fit to show today's miss, and to compare builds. It cannot yet prove "one read an append" or `coldP99Ms`.** It follows the recipe in the index's size, its real blocks,
the shrunken caches, the on-sale's full size and the first second. It departs from it in three ways, all listed above: fans' blocks are cached (1), the page cache is swept and not excluded (2),
and old events are not one to a block (3). All three grow as the store gets faster. Sweeps go by time, so at 30 times the rate 30 times as many reads fall between two of them.

The list lacks these:

- **The warm-up loads the on-sale's own blocks.** `Fans.ofWarmUp` puts each of its fans half way between two of the on-sale's, three entries from each, and a block holds about sixty. So the names are new but the blocks are not,
  and whatever part of the fans fits a cache is warm at the "cold" start. Today filters take about half of the cache. The gift grows once they are smaller, or once fans are packed more tightly: 25 million at 21 bytes each fit whole.
  Give the warm-up a range of ids of its own, and keep fans' blocks out of the cache, before a cold figure is claimed.
- **Ids are more even than random ones.** Each key and fan is drawn from a slot of its own, so any range holds almost exactly its share. A structure that divides ids by range, without hashing them, would never meet a full bucket.
- **A fan has a third of a recent addition,** where the recipe assumed half. Each is one more block to read.

## With the filter of keys and the tag summaries

Commit `16c3b9bc` has [the filter](key-filter.md), [the summaries](tag-directory.md), the cap on cold reads, a read that fetches no event, and the new request path. Their gains in a cluster were not measured apart.
The 48 GiB that the model's cache stood for are now 12 of cache and 36 of filter, and the summaries get 12 more. Both are built from the model's RocksDB files, side by side, in about 4.5 minutes.

One machine of 32 cores and one disk ran the usual model once at each rate. There were no other runs at this size. Both passed their audit. **The target of 120,000 is missed.**

| | [Baseline](baseline.md#the-aged-log) | 120,000 offered, 30 s | 80,000 offered, 60 s | Target |
|---|--:|--:|--:|--:|
| Committed a second | 3,300 to 3,900 | **44,529** | 80,755 | 120,000 |
| Calls with no answer | Most | **2,188,886** | 0 | 0 |
| Disk reads an append | 11 | 0.84 | 0.63 | 1 |
| `coldP99Ms` | | **infinite** | 160 | 250 |
| `worstP99Ms` | | **infinite** | **1,933** | 50 |
| `slowdown` | | | **52** | 1.5 |
| `votesSeconds` | About 3 | **5.6** | 3.8 | 5 |
| `restartSeconds` | | 19.8 | 13.0 | |
| µs an append, and cores, in all processes | | 488, 22 | 302, 24 | |
| Seconds that the cores waited for the machine's host | | 286, with the model's build | 6 | |

At 120,000 the cluster was overloaded already in the warm-up, where it committed 94,000 to 98,000. It fell to 40,000 when the load turned cold, and stayed there.
It then made 37,000 reads a second on 22 cores, both fewer than the run at 80,000 did (51,000 on 24). So neither the disk nor the cores were full, and **we do not know what held it back.**
The host's waits may be a part. So may the pools: each cold look-up is handed to a thread by itself, and about 5,000 pool threads came and went in each run.
At 80,000 the buyers' p99 was 26 to 50 ms in each 5 s of the progress log, but for the rush, where it was 1.6 s.

**Where the reads come from.** At a tenth of the size we traced every read that Java code made, over about 440,000 appends. Tag summaries took 0.44 an append for conditions and limits, 0.06 for decisions' reads,
and 0.02 for the scrubber. No fetch of an old event showed. RocksDB's own reads are not in that trace.

The model now also gets these, which a real log would not:

- **Its filter of keys is newly built,** with 0.2% false positives where a real one has up to 1.1%. It has tens of pages, not 1,700, and none is being rebuilt.
- **Fans' pages can still be cached.** The summaries' cache of pages has 51 MiB, which by arithmetic is up to a tenth of the model's fans. The warm-up's fans still share those pages.

## Are the pools what holds it back?

We guessed that the pools grow to 190 threads, which queue at the cap on cold reads. **They do, but with small pools no more was committed.**

We compared `657a28f1` with [a change](paths/small-pools/small-pools.patch) that grows a pool only for reads under way. One otherwise idle virtual machine of 32 cores ran
`./kestrel bench history --aged --warm-up 30 --seconds 20` once for each column, in this order, on one model, each with a seed of its own.
Rates are from the progress log. The disk and the cores were sampled from `/proc` for 8 s, from about 5 s after the load turned cold. Each voter then gave one thread dump, within the measured time.

| | Parent, 120,000 offered | Small pools, 120,000 | Parent, 100,000 |
|---|--:|--:|--:|
| Committed a second, in the warm-up's last 15 s | 105,100 | 84,900 | 102,000 |
| **In the 20 cold seconds** | **68,100** | **65,300** | **79,900** |
| Buyers' p99 in each 5 s of those, in seconds | 5.6 to 8.4 | 6.3 to 11.5 | 2.0 to 5.2 |
| **Disk reads a second** | **50,771** | **49,193** | **51,926** |
| Milliseconds a read, as the kernel counts them | 0.66 | 0.64 | 0.66 |
| So reads in flight; the three voters have 48 slots | 34 | 31 | 34 |
| Disk writes a second, at 1.0 ms each | 1,718 | 1,736 | 1,711 |
| `resolve` threads of each voter | 193 | 16 to 18 | 193 |
| Their cores, on all voters | 5.7 | 2.0 | 5.8 |
| Threads that waited for a slot, on all voters | 608 | 28 | 618 |
| Cores: busy, idle or waiting for the disk, taken by the host | 23.9, 6.3, 1.1 | 22.4, 7.0, 2.1 | 23.9, 6.3, 1.1 |
| Cores of the busiest thread | 0.62 | 0.59 | 0.60 |
| Seconds that the cores waited for the host | 80, with the model's build | 218 | 111 |
| Audit | Not reached | Passed; 4 of 7 targets missed | Not reached |

The parent's runs were ended for lack of time, after the cold seconds and before their audits. The second run's final figures were not captured. Small pools were not run at 100,000.
The cores of a pool leave out threads that ended during the sample.

- **The disk is the likeliest limit.** It gave about 50,000 reads a second at 0.65 ms, whatever the pools and the rate offered. The earlier run at 80,000 also made 51,000.
  At about 0.7 reads an append, 120,000 appends need 84,000. [The prototype](cold-index.md) got 93,000 with 16 in flight, which is 0.17 ms each; here twice as many in flight got little more than half of that.
  This is an inference. The disk was not measured alone, the cap was not varied, and a virtual disk may be slower when the host's cores are busy.
- **The cores are the next limit.** An append cost 300 to 340 µs during the samples, which at 120,000 would be 36 cores or more. Even the warm-up did not carry that rate.
- **Small pools save processor time:** 3.7 cores in `resolve`, and 1.5 in the machine as a whole. Their warm-up was slower, in a run that waited twice as long or more for the host. One run cannot tell the two causes apart.
- **The earlier 44,529 did not recur.** That was another commit on another machine, with more waits for the host, and it stays unexplained.

To settle it, measure the disk alone at 16, 48 and 128 reads in flight, with idle and with busy cores, and run once with a higher cap. If the disk is the limit, what helps is fewer reads of tag summaries, or a disk for each voter.

[Cold look-ups in batches](cold-look-ups.md) goes on from here.
