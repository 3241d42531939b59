# What bends between 200 million and 30 billion events

## The problem

Every benchmark ran on a log where the index has a few dozen files, every tag fits one filter, and every key has a time in it. A model of the
index with 300 times smaller files, and a reading of the code, showed six things that a real log would not get away with.

| At 30 billion | Before | Now |
|---|---|---|
| Random keys make about 5,200 files that look-ups ask | 2,048 stayed open, and opening one reads its 7 MB of filters. With 40% of full-size files closed, look-ups fell from 140,000 a second to 280. | The index takes its share of the process's limit, up to 16,384, and warns if that is too few |
| Their filters take 22 GB | Loaded by the first look-ups, which only a leader makes | `FilterWarmer` |
| The filter of all tags has given up | A new tag went to the files for every question until it had an event there, and once more after | Its absence is cached as an empty summary, which flushes extend: one look-up in all |
| A sweep lasts 12 hours | Flushes were not paced meanwhile | They are, and the sweep gets the time that they leave. Not measured. |
| 94,000 segments | Opened under one lock | Opened and closed outside it |
| A pass of the scrubber takes 9 days | The index came last, and a restart began again | Log and index take turns, and a bookmark is saved once a minute |

## Filters

`FilterWarmer` asks the files for names that do not exist: beside each file's first key after a start, and beside one in 32 of the keys of each flush.
Measured on an index of 15 million random keys in about 120 files, with 96 MiB of cache: what the first 2,000 new keys had to read, one run each.

| When | Without | With |
|---|--:|--:|
| 3 s after a start | 18.7 MB | 0.7 MB |
| After following 500,000 appends in 30 s, with no reads | 0.6 MB | 0.4 MB |
| The same, with 15 reads of tags for 100 appends | 14.8 MB | 1.5 MB |
| The same, with 100 for 100 | 17.2 MB | 14.7 MB |

So a follower loses its keys' filters only to its own reads, and the sample keeps them only while those reads take longer to go through the cache
than the sample takes to go round. Looking up every key on every follower would close that gap, at the leader's price on each. It was not built.

## Old segments

Eight threads read single events from 20,000 small segments in the page cache, twice each way, alternately, on a shared machine.

| | Reads a second | Waiting for the lock |
|---|--:|--:|
| Opening under the lock | 34,500 and 33,800 | 84% |
| **Outside it** | 252,000 and 268,000 | 17% |

A repair may replace a file while a reader is opening it. So `forget` is counted, and a reader that it overlapped opens the file again.

## The whole node

`bench history --aged --events 1000000,50000000 --nodes 1 --warm-up 20`, one run each, on 8 cores shared with the driver. The model had about 88,000 segments, 5,900 to 6,300
index files and 81 MiB of cache. The page cache was not capped. The limit on open files was 20,000, which lets 5,386 of the index's stay open. Every audit passed.

| | Median ms | p99 ms | Slowdown | The node's µs an append | p99 after the kill | Ready |
|---|---|---|---|---|---|---|
| Scale 0.15, without the changes to open files, filters, absent tags and the lock | 5.7 → 19.0 | 47 → 273 | 5.8 | 284 | 15.0 s | 2.8 s |
| **Scale 0.15, with them** | 5.8 → 7.2 | 63 → 28 | 0.44 | 220 | 7.7 s | 2.2 s |
| Scale 0.25, with them | 8.7 → 149 | 35 → calls refused | Missed | 189 | Calls refused | 4.4 s |
| Three voters, scale 0.08, 25 million events | 8.2 → 15.3 | 42 → 82 | 1.96 | 265 on the leader | 153 ms | 9.5 s |

The 0.44 says little: the short log's p99 was unusually high in that run. The medians differ by a quarter. At scale 0.25 the cores were full, 51,587 calls had no answer, and
the rate was just missed, where the short log carried it. The run was not profiled, so how much of that is the look-up of keys is not known.

## Where a restart goes

Three voters at scale 0.08 ran again later, on 8 cores, with 25 million events: a slowdown of 3.0 (p99 32 → 97 ms), and ready after 8.7 s. In the same run a node with 1 million
events took 6.2 s, so most of the miss is not the log's length, but a cold JVM on cores that the others fill.

A second run, with a profiler, took 9.1 s. About 2 s passed before the profiler began. For the next 3 s the main thread's samples were mostly in listing and parsing the names of 84,000
segments, checking the last one, and loading their digests. Becoming ready after joining took 1 s there, and 3.6 s in the first run. Nothing was changed: no one part is large enough to reach 5 s.
The leader's recording was lost when it was killed, so the slowdown is still not explained. The leader used 260 µs an append, and a follower 150.

## At the full rate

`bench history --aged --events 1000000,40000000 --warm-up 20 --seconds 20 --seed 1`, with three voters and the driver on 32 cores and one virtual disk. The model had 88,500 segments, 6,500 index
files and 65 MiB of cache. The page cache was not capped, and the limit on open files was 20,000. A profiler was attached for 6 s. It takes nine or ten minutes, two of them to delete its files, and about 30 GB of disk.

**It misses by far.** One run each:

| Offered | The short log | The model | Ready after the kill |
|---|---|---|---|
| 120,000 a second | Carried | 76,000 a second at best in the warm-up. Once the page cache had been emptied, next to nothing for 10 s, and then 12,000 to 43,000 to the end. The run was cut off before its report. | |
| 120,000, with `--events 40000000` alone, after the fixes below | Not run | 27,398 a second, and 2.2 million calls refused. The course was the same. Later, 37,000 to 58,000 buyers a second got a "no" as well, which we did not look into. The audit passed. | 3.94 s |
| 50,000 a second | Carried, with a p99 of 8.0 ms | 41,089 a second, and 140,171 calls refused in all, so the slowdown is infinite. The audit passed. After the first 15 s, the p99 of each 5 s was 18 to 26 ms, apart from the kill. | 5.24 s, and 1.72 on the short log |

There are two bottlenecks.

1. **The disk, while the page cache is cold.** For 10 s its queue of 256 was full, and it gave about 35,000 reads a second, while 6,000 appends a second committed. A write then took 4 to 5 ms, and under 1 before.
   In two of the three runs a leader gave way because nothing committed, though its successor had the same disk.
   Nothing limits cold reads but the number of spare threads, and they share the device with the log's syncs.
2. **Look-ups in RocksDB, once it is warm.** At about 66,000 appends a second the leader's resolve pool took 4.8 cores: 2.5 for keys and 1.9 for fans' balances. Each follower took 1.8 for reads.
   In the first run's profile half of a follower's reads was RocksDB, and half was fetching the event from an old segment. The whole run cost 471 µs a committed append, 209 of them on the leader.
   At that price the full rate needs over 50 cores.

### What a look-up costs

A look-up asks one filter in each run. The model's index of 25 million events had 17 runs, and nearly every step misses the processor's cache. We timed `get` alone on it, with files in the page cache, on a slower
and noisy machine. Figures are µs, with 8 threads; the first row ran twice.

| | A new key | A fan |
|---|--:|--:|
| As it is, with 40 MiB of cache | 64 and 70 | 82 and 89 |
| `HyperClockCache` | 60 | 70 |
| All files open | 52 | 79 |
| 800 MiB of cache, which holds it all | 57 | 67 |
| All three | 35 | 45 |

With one thread and with four, `HyperClockCache` gave nothing, and one thread was no faster than eight. So we were wrong again to suspect the cache's lock, though it is a third of the profile.
Huge pages for native memory (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) saved 10 to 25% with the small cache, in two pairs of runs. It was not adopted, since its effect on a node's memory and pauses is unknown.
None of these comes near the factor that is needed. That takes fewer runs for a look-up to ask, as keys would have in a store of their own, or many look-ups in one call. Neither was built.

The profile also showed that opening an old segment threw an exception with a stack trace, and formatted two file names. Both are gone. The exception was about 3% of a follower's reads, and the gain was not measured by itself.

## Wrong on the way

The scrubber first took a file's size through `Path.toFile`, which the fault run's file system does not have. Every node stopped, and the fault run found it before it was merged.
