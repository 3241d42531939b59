# The index: a tag's history is one point look-up

## The problem

A purchase asks for the newest event on a seat and for counts of a few types on a fan and a promo code, 60,000 times a
second, while 200,000 events a second arrive. The spike (`paths/spikes/index`) settled the write side: ingesting sorted
files is ten times faster than RocksDB's memtable. Its read side would not do. Every question opened an iterator over
all sorted runs, 31 to 90 µs for one count on a fan; counting a tag with 5.8M events took 40 to 65 ms; types were not
covered; and tags were 64-bit hashes, of which about 20 pairs collide among 27 billion.

## Options

| Option | Verdict |
|---|---|
| A key for each posting, read by iterator (spike) | No: 0.3 to 0.6 counts a second on the hottest tag |
| Blocks of postings, read by iterator (spike) | No: 15 to 25 a second on that tag; kept for old history only |
| A list for each pair of type and tag | Not built: twice the entries to write, and a look-up for each type asked |
| Read, change and write each tag's record at every flush | Not built: 600,000 reads a flush, at 10 µs or more each |
| A cache of summaries for each tag, kept current across flushes | Not built: 4M fans are asked about evenly, so it would need hundreds of MB and minutes to warm up |
| **One record a tag, added to blindly with a merge operator; types inside the postings** | Chosen |

## The layout

- **Tails.** A tag's newest postings lie under the tag's full name. A flush joins bytes to that value without reading it.
  One `get` returns the tail, with its pieces from all runs joined, and filters skip the runs that have none.
- **Sealed blocks.** Each new posting elects its tag with a chance of 1 in 256. An elected tail is read, and full blocks
  are cut off its front. So tails stay short and nobody has to know their lengths. Every block and tail begins with the
  tag's running count for each type: a count over all history is one look-up, and over any range three (`ReadCostTest`).
- **Sweeps.** In quiet moments, tails that lie in pieces in many runs are sealed too: see [a long log](long-log.md).
- **Type codes.** The first 1,023 types get a code, stored in each posting. Later types still work, by intersecting lists.
- **Memory.** Recent events are in primitive arrays with one writer and no reader locks. A part of 48 MB at most is
  frozen, sorted, and ingested atomically with the chain head that it ends at.
- **Hand-over.** The files only grow, and memory is dropped only after they cover it. A question picks one position in the
  overlap and asks the files up to it and memory beyond it. So a view is just a number, and needs no snapshot.
  Joining bytes twice would count twice, so after a failed ingestion the database is reopened and asked where it ends.
- **Keys.** UUIDs are packed into 16 bytes, and version 7 ones sort by time. After each flush we list the keys that the
  files hold from "now" on, normally a handful. A newer key that is not listed is not in the files. A "newest key" mark
  would have been simpler, but one key from the year 9999 would have spoilt it for good.
- **Unused tags.** One fixed-size filter of all tags sits in front of RocksDB's own. It is [saved](cold-restart.md#saving-the-filter-of-tags) beside the index,
  and gives up beyond about 60M tags (at the default size), so a very large log does without it.

## Figures

`IndexBenchmark`, single runs, on a 32-core machine that other work kept at a load of 50 to 100: all are rough. Questions
are timed on one thread, including making the query, while 200,000 events a second are added, just after a build at full
speed. Files were in the page cache. `onsale` has 2M seats and 1.8 events a key; `spread` has a key for every event, and
nearly always a new seat. Times are the mean and p99 in µs.

| | `onsale`, 20M | `onsale`, 100M ¹ | the same, 16 MB cache ¹ | `spread`, 30M |
|---|---|---|---|---|
| Build, events/s | 1.13M | 0.80M | | 0.62M |
| Newest on a seat | 20 / 99 | 23 / 173 | 61 / 292 | 11 / 127 |
| Newest on an unused seat | 2.3 / 4.6 | 19 / 99 | 41 / 189 | 3.1 / 29 |
| Three counts on a fan | 25 / 113 | 43 / 212 | 84 / 354 | 88 / 546 |
| Three counts on a promo code | 8 / 52 | 8 / 49 | 14 / 115 | 13 / 132 |
| Count after a recent position | 0.5 / 1.5 | 0.6 / 1.6 | 1.1 / 2.5 | 0.6 / 1.9 |
| A new key | 0.3 / 0.9 | 0.4 / 1.1 | 0.8 / 3.2 | 0.4 / 1.7 |
| Disk, bytes an event | 22 ² | 20 | | 41 to 45 |

¹ Before the filter of unused tags, which took that question from 17 to 2.3 µs on `onsale`, and from 38 to 3.1 on `spread`.
² 41 in a run that ended during a merge of nearly everything.

Opening the index of 112M events took 0.34 s, loading the native library included. Indexing costs about 3 µs of CPU an
event: 0.5 to 0.8 on the writer, the rest in flushes and compaction.

**Missed:** 1M events a second holds for 20M events of `onsale`, but not for 100M, nor for `spread`. The writer could do
1.3 to 1.9M; flushes and compaction hold it back. A fan whose postings lie in many runs is the dearest question left.

## Wrong guesses

- *The block cache's lock is what makes an absent tag slow.* `HyperClockCache` changed nothing (15.2 against 15.0 µs).
  The time goes in cache misses, a few for each sorted run.
- *Unpartitioned filters for fresh files will help.* No gain that showed above the noise (12.0 against 12.2 µs).
  Unpartitioned filters for all files did help (8.9 µs), but a cold look-up would then read megabytes. That verdict was
  itself wrong once parts had grown to 128 MiB. A count on a fan, averaged over a build of 40M events, took 35 µs, and 22 with
  whole filters in fresh files, which they now have. At most 12 or 8 sorted runs gave 31 and 26, but would write far more
  at 30 billion events; `HyperClockCache` again gave nothing.
- *One thread can write a flush.* It took 0.7 µs an entry, and capped `spread` at 0.48M events/s. Loading entries in
  groups and writing three slices at once gave 1.0M, until compaction falls behind.

## How it is checked

`HandOverSimulationTest` compares every answer with a plain scan, through flushes, failed ingestions and crashes: 16 seeds on
RocksDB, which take over a second each, and 2,000 on a sorted map behind the same `IndexStore`. Those are shorter, and take 9 s on 8 busy cores.
Of eight bugs planted by hand it caught seven; the eighth could not change any answer. `KillTest` kills a real process, and
`FullDiskTest` fills a real disk. RocksDB's syncs cannot be seen from Java, so `PowerLossTest` and the fault run assume the worst:
any file written lately may be cut, holed or gone. The index must then be right, or ask to be rebuilt.
