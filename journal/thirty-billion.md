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

## Wrong on the way

The scrubber first took a file's size through `Path.toFile`, which the fault run's file system does not have. Every node stopped, and the fault run found it before it was merged.
