# Counts in memory, packed

## The problem

On [the aged model](aged-model.md) each hold's limit read a page of its fan's summary, on the front and again on the leader. At full size that filled the disk, which gives about
100,000 reads a second. The log's syncs then took 7 ms, and the cluster fell to 62,000 to 84,000 appends a second. `--keep-tags fan:` ended that, at 67 GB a node.

## The roofline

A real log has 1.5 billion fans. What must a node hold for each, to answer a limit with no read?

| Kept | Bytes a fan | Why not |
|---|--:|---|
| The summary, as the files have it | 21 in the model, more with real positions | It does not fit. Half of it is positions, which no limit asks for. |
| Only a code for its counts, in a structure without keys, as in a ribbon filter | 0.7 | A tag that was never used gets another's counts. Its balance is then that or zero, so a limit that passes for both could pass. But two indexes could not compare such findings. |
| The same with a fingerprint | 5 or more | At 32 bits, a node that is asked for 50,000 new tags a second is wrong once a day. |
| A filter of the fans whose balance is not zero | Nothing, in the model | Every hold in the model was released, so this would only have measured the model. |
| **The name and a code for its counts** | **3.1 at the least:** 19.5 bits for one of 1.5 billion ids of 48 bits, and 5 for the code | Chosen. It is exact, for any limit, rule or sum. With UUIDs the least is 12.3. |

`PackedCounts` has the format. It is made from a run's blocks when they are loaded, so no file has changed, and the previous release can open the folder.

[`PackedSizes`](paths/packed-counts/PackedSizes.java) measured the oldest run of a model of 30 million events, on a busy machine:

| | In the file | Packed | Packing, done twice | A look-up |
|---|--:|--:|--:|--:|
| A fan | 20.6 bytes | 5.3 | 0.4 µs | 1.2 µs, where a cold page takes about 30 |
| A seat | 14.5 | 1.7 | 0.2 µs | |

Ids lie closer together on a longer log, so by arithmetic a fan takes 4.8 bytes in the usual model and 4.1 on the real log. The least for that small model would be 3.9.
The rest is the chunks' heads, and lengths and first digits that are stored at full width.

## Which tags

| Option | |
|---|---|
| The prefixes of rules, and of the limits that come | Seats under a rule are counted more often than fans, and are three times as many. But they share pages, and cost next to no reads. |
| Each partition at its first miss | It needs no notion of a prefix. But the real log has 130,000 such partitions, and the model would learn 60 times sooner, from the warm-up's own fans. |
| From the log: tags that come back, and are scattered | Every node would learn the same with no message. But nothing there says whether anybody counts them. |
| **The reads that look-ups cause, by a tag's first word** | Chosen. While a word is in memory, its last share of reads stands in for those that it would cause. The oldest run's filter competes for room in the same way, so tags that are new each time do not lose theirs. |

The first word is all that is learned. The model's warm-up teaches `fan:` in its first seconds, as any ordinary traffic would.

- **A restart** reads `tags-demand`, and the node counts as cold until it has packed those tags again.
- **A voter without look-ups** asks the others, once a second, and only if its summaries do not all fit. Only busy ones answer, or an old prefix would go round for ever.
- **A flush** keeps its new run's blocks until they are packed.
- **A merge** would have left every fan cold until its output was packed, or needed the memory twice. So its inputs' counts stand in, and are freed partition by partition.

## One budget of reads

Each of three `ColdLoop`s had 32 reads under way, beside the pools' 16. A disk now has 32 in all. A loop collects one batch before it starts the next, so it needs 16 slots at most.
**Its own gain was not measured:** it lies in the wait for a sync at the full rate, which a small run on a shared disk cannot show. An earlier trial had two syncs take 1.8 ms beside 16 reads, and 11 beside 96.

## What it gains

`bench history --aged --scale 0.06 --seconds 20`, on four cores of a busy machine, so only counts are given. Each run passed its audit. Threads were sampled from `/proc` for 17 s.

| For an append | `183d7106`, two runs | Packed, 12 GiB; one run | Packed, 16.9 GiB; one run |
|---|--:|--:|--:|
| `fileReadsPerAppend`, all voters | 1.33, 1.25 | 0.56 | 0.28 |
| Of those, by the threads that look up for requests | 1.08 | | 0.04 |
| Those threads' processor time, all voters | 43 µs | | 4.5 µs |

The rest is the scrubber's, which does not grow with the rate, and the flushes', at 0.03 a voter. A look-up in memory is now made by the thread that has the append, and is not in the last row.
A run of 60 s, with memtables scaled down too and the largest merge under way, made 0.06 reads for requests.

At full size on a quiet machine, two runs of `ddaef4db` and two of `dc95e7b1` carried 121,000 appends a second at 0.04 disk reads each, where it had been 1.2. The cold threads took 0.08 of a core, and had taken 0.8 to 1.0.
Those commits have other changes too. **The target of 50 ms is still missed:** the worst p99 of the later one was 698 and 1,245 ms, and 117 and 184 in the first five seconds. The waits are now for each follower's
front thread and for cores. After the leader's kill the p99 was 0.9 to 10 s. We guess that is the one front that is left, and have not traced it.

## The model's memory

With 12 GiB the model's fans lacked about a fifth of their room. By arithmetic a real log needs 8.5 GB of the 9.7 that those leave: the model is harder, since its ids are sparser, and the on-sale's own runs have
their real size. That leaves little slack.

**A wrong step, taken back.** For an hour the advised heap was 31 GiB, and the model followed it, with 16.9 GiB where it had 12. [An independent check](check-of-speed.md) found that this lightened the scenario: the memory
was raised because the model lacked it, and it alone halved the reads. It also left 1.5 GiB of the advised machine's 96 for the system and its page cache. The model has 12 GiB again.
Aged figures of builds from `35cfbad1` up to that step back are with 16.9, and are no comparison with an earlier build.

**Where the 12 GiB go,** from the plans of one run at a scale of 0.06: 19% to the cache of pages, 5% to fences, 10 to 13% to the younger runs' filters, and the rest to fans. Those needed 82 to 93% of the whole,
more as the on-sale went on, so a quarter to nearly half of the oldest run's fans stayed on the disk. No other division of that memory holds them all with any cache of pages worth having.

**Not kept:** [the cache of pages lends two thirds of its memory](paths/packed-counts/lend-pages.patch) while counts lack room. In one small run each, on busy cores, the voters' reads fell from 0.44 to 0.40 an append,
and the followers' excess over the leader stayed at 0.08. That is too little to tell from chance, and it was not run at full size. The patch's test has not been run.

The model gets two more things that a real log would not:

- **It packs 60 times sooner.** A real node needs about ten minutes, once it has learned and after each start.
- **Its ids have 12 hex digits, and its fans about thirty different counts.** With UUIDs, about a third of 1.5 billion fans would fit the advised heap. The others cost a read each, as before.

## Ids as numbers

The sizes above are those of the first format, which is now `FrontCodedNames`, and still serves UUIDs and other long endings. Names of one length whose endings fit 56 bits are numbers in an Elias-Fano code.
Their counts are numbered from the most common down, in a Rice code. On the oldest run of a model of 50 million events, one run each:

| | A fan | A seat | A look-up |
|---|--:|--:|--:|
| Before | 5.19 bytes | 1.71 | 1.8 µs |
| After | 4.43 | 1.07 | 0.8 |

By arithmetic a fan takes 4.0 bytes in the usual model, where the least is 3.6. Counts that still lack room take that of the young runs' filters of the same tags, since they rule a name out too.
A look-up then searches those counts, so only the filters of large runs give way. The model's fans now fit, with next to nothing to spare. [The gains](index-at-the-peak.md) are elsewhere.

## Not done: sparing a fan's read when the code is used up

A trial of it had cut the crowd's wait severalfold, while fans were on the disk. Now they are in memory, and the Java client settles a used-up code with one read, so on the model there is no read left to spare.
It would still help a crowd of other clients, on a node whose fans do not fit. We weighed two ways, and measured neither:

- **Always count the widest limit first,** and stop if it is used up. Both indexes then skip the same limits, with no message. But each return of a use sends every append under way back to be counted alone, even where all was in memory.
- **Skip only what is cold,** and name it in the findings. Then the leader and the witness must be told what to skip, and which limit a refusal names depends on a cache.
