# Stubs: an active tag's counts stay in memory

## The problem

A purchase asks about all of history: how many tickets has this fan taken and given back, and what last happened to this seat?
Once a tag's events have left the index's memory, each question is a look-up in RocksDB, which asks a filter in every run. So
the on-sale got dearer with each flush. At 100,000 appends a second, a follower's reads took 1.9 cores after two minutes (0.7 early in a run at 90,000), 55% of it in RocksDB and most of that in the filters of 13 runs. The p99 then jumped from 50 to 610 ms.

## Options

| | For | Against |
|---|---|---|
| Keep more flushed parts in memory | No new code | 100 to 200 bytes an event, and a probe of every part. It only puts the day off. |
| Compact sooner, or pin the filters | Helps cold tags too | About half the cost would remain. Not tried here; the [sweep](long-log.md) does the like for old tails. |
| A cache of tails, emptied by each flush | Simple | A fan comes back about once a minute, and a flush every six seconds. |
| **A cache of each tail's end, which every flush updates** | About 40 bytes a tag, one load from memory | The flush does more, and a stale entry would be a wrong answer. |

Only the last was built.

## The choice

A stub is an ordinary posting block: the counts by type, then the last two postings. So the code that reads tails reads stubs
too, and goes to the files only for a position that lies before them. Stubs live in `Buckets`, a byte array with no objects for the
collector to visit. A third of the index's memory, 400 MiB on a large node, holds about ten million, by arithmetic.

Three rules keep them true.

1. A flush updates every stub of its tags before readers hear of that flush.
2. A reader may add the stub of a tail that it has read only if no later flush has begun. That is checked under the bucket's lock.
3. A tag gets a stub from a flush only if no earlier flush can have held it.

## Results

The same run: reads 0.9 cores after two minutes, with no drift, and flushes 0.1 cores dearer. When nearly every tag is new, as in
`spread`, stubs are never used and cost a quarter of a core at 220,000 a second. A node that is catching up makes none.

## When the tags outgrow it

In the ten-minute on-sale the p99 rises as the run goes on, and a follower's reads end at 3 cores, two thirds of it in RocksDB after a stub was not found.
We took that for buckets that overflow too soon, and tried 576 MiB in buckets of 384 bytes ([patch](paths/larger-stubs/index.patch)). One run each, with a profiler attached for 4 s near the end:

| | The median second's p99, two minutes at a time (ms) | Bystanders' p99 | Hot sales' |
|---|---|--:|--:|
| As it is | 14, 19, 33, 39, 120 | 125 | 85 |
| Larger | 16, 24, 26, 28, 50 | 50 | 106 |

*Wrong guess.* Misses only halved, though that cache keeps 99.7% of 6 million such tags. The long run does not have 6 million: the benchmark stretches its fans and seats
eightfold so as not to sell out. No cache of this size holds them, and the real on-sale's would nearly fit the present one.

### A cache that holds them

The cache now gets whatever the heap has beyond the 3 GiB that requests need, and the default heap rose from 5,120 to 6,400 MiB. That makes 2,320 MiB. RocksDB's
block cache fell from 1,024 to 800 MiB, to keep the process under 8 GiB. Memory outside the heap was not tried: arrays of bytes cost the collector nothing once they are old.

Names hash over all pages, so a cache of that size would have been allocated whole at the first flush. Each page therefore starts with one bucket, and doubles when it is half full.

| Tags written, with 24 bytes of counts each | Kept by 400 MiB | Kept now | Its size now, MiB |
|---|--:|--:|--:|
| 6 million | 96.3% | 99.0% | 584 |
| 20 million | 49.0% | 98.7% | 2,349 |
| 40 million | 24.5% | 96.2% | 2,349 |

`bench onsale --scale 0.15 --seconds 420 --data-bytes 24` on 8 cores, with 4 GiB of heap, had a drift of 1.38 and a leader of 4,709 MiB. Its tags would have fitted the
old cache too, so it shows only that growing costs no tail. At the full rate, one run of ten minutes on `33e49f17` had a drift of 1.15, a p99 of 31 ms
for bystanders and a leader of 8,024 MiB. All cores together waited 32 s for the host.

## What failed

A flush that was tried again after its last step had failed updated the stubs twice, so a count of 3 became 6. A review found it, not
the simulation, whose store did not fail at that point. See [bugs](bugs.md).
