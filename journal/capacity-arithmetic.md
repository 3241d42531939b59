# The arithmetic behind the sizes

How each figure in [the guide to capacity](../docs/capacity.md) was extrapolated from a measurement.

## From what was measured to 30 billion events

| For each node | Measured | Extrapolated to 30 billion | How |
|---|---|---|---|
| Log | 104 bytes an event with 300 bytes of data, [compressed](../docs/capacity.md#compression) | 3.1 TB | Linear. Your own data may compress less. |
| Index | 21 to 25 bytes an event, from 1 to 200 million; 28 to 30 with random keys | 0.75 TB, or 0.9 with random keys, and as much again free for its largest compaction | Linear. A key and a new tag for every event double it. |
| Memory of the process | Within 2 GiB at 100 million, page cache included. With 4 GiB of heap, 6.2 GiB at most while catching up 200 million. | The same, plus [tag summaries](#tag-summaries) and [the filter of keys](#keys) | Every cache has a fixed size. The lists of files grow: 23,000 segments, or 115,000 after an import, take up to 4 MB, and the index has about 6,000 files with random keys, or 25,000 to 180,000 with time-ordered ones. |
| Start after a kill | 1.2 to 3.8 s at 1 million, 1.4 to 2.6 s at 100 million; 4.9 and 8.8 s with the cores full | A few seconds | Only the last segment is read. With 88,000 segments and 6,200 index files, none in the page cache, a node was ready in 2.2 s. It then reads its filters in the background, and look-ups are slower until it has. |
| Compaction | Each byte of the index written 4.3 times at 100 million | About 9 times, or 40 MB/s and 4 cores at the peak | It grows with the logarithm of the size. A core merges about 10 MB/s. |
| Compacting all of the index's tails | About 35 s of one core at 100 million | 12 hours in the background, once in 2 billion events | Linear |
| Filling an empty node by [files](../server/node/CATCHING-UP.md) | 200 million small events, 27 GB with the index, in 80 s between machines of 8 cores | The time to copy the log and the index, and about 3 hours to check the index | Linear |
| The same from entries | 200 million small events in 205 s; full-size ones at 0.7 to 1.4 million a second | 8 to 12 hours at best | Linear. Flushes read old tails, which at that size come from the disk. |
| Rebuilding the index alone | 60 million small events in 29 to 34 s, on 4.5 cores | 4.5 hours at best | Linear, with the same caveat |
| Reading everything | 420 MB/s for one client, 1,280 for four | 8 hours, or under 3 | Linear |
| A pass of the scrubber | 16 MiB/s, as set; 128 in the quiet after a start or a rush | 3 days, or 8 hours. The index's checksums are done in the first eighth. Its [audit](../docs/recovery.md#damage) has a pace of its own, and may outlast the pass. | Linear. A restart goes on where it was. |

**Reads for one look-up.** The number of sorted runs in the index rises to 20 and falls again, with a mean of 11 to 12.
During a long peak up to 80 files may wait to
be compacted, because [compaction yields to it](index-compaction.md#its-pace). A question that [a tag's
summary](#tag-summaries) cannot answer goes through the runs, newest first, until it reaches the one into which that tag was last compacted. It reads one Bloom
filter in each, and two more blocks in each run that holds the tag. So a seat or a fan costs 2 to 4 reads once the
filters are cached, and a fan who has often bought since then costs up to 40. With nothing cached, add a read for each run. Reading
the event that was found takes 2 more.

Look-ups run before the serial step, and [few of them read the disk at once](../server/index/README.md#cold-reads). Those that a summary cannot
answer run on a pool of threads. On Linux, a thread that waits for the disk is joined by a spare thread, up to 16 times
`--worker-threads` in all, so a cold look-up delays only its own call. Elsewhere, raise that option.

Be generous with both memory and cores: a long log costs little while cores are idle, and
[up to three times the p99](long-log.md#figures) when they are full.

## Tag summaries

A condition, a balance and the read of a tag's latest event are answered from [its summary](../docs/capacity.md#tag-summaries). The
[measurements](tag-directory.md) are of a model with 100 million events and 20 million tags: a quarter are fans,
and the rest seats. **The two other columns are extrapolated,** with one tag for every five events. Count your own: a tag for
each order would make several times as many.

| For each node | Measured | 30 billion events | 100 billion | How |
|---|---|---|---|---|
| Disk | 19 bytes a tag | 140 GB, and as much again for a merge | 460 GB, and as much again | Linear, with 4 bytes more for longer positions. A further type on a tag adds about 6. |
| Heap for filters and fences | 1.5 bytes a tag | 9 GB | 30 GB | Linear |
| So, heap for the directory | | 12 GiB | 40 GiB | A quarter of it caches pages. |
| `--index-memory-mib` for that | | 14,336, which a heap of 24 GiB gives by default | 43,008, or a heap of 70 GiB | The rest of the index takes 1,776 MiB. |
| A fan's first look-up | 1.04 reads, and 4 to 10 µs besides the kernel's share | 1.0 to 1.4 reads | The same | One more read for each younger run that has the fan |
| A seat of a show that is on sale | 0.02 reads | The same | The same | About 200 seats share a page. |
| A tag that was never used | 0.01 reads | The same | The same | Up to one read if the filters lack room |
| Keeping all fans in memory, with `--keep-tags` | | About 50 GB, so 67 GB more index memory | 170 GB, and 225 | At about 33 bytes a fan |
| Merging everything into one run | | Once in 3 billion events: 1.5 hours at a quarter of a core | Once in 10 billion: 5 hours | At 0.2 µs an entry. An entry is rewritten about 13 times in all. |
| Loading filters and fences after a start | | One to two minutes | Five minutes | A million reads, one at a time. The node serves meanwhile, and a cold look-up takes two reads. |
| Building them, after an upgrade, a copy or damage | 35 s of one core | 6 hours at half a core | 20 hours | Linear. It takes several times as long if most tags have a type that is not among their last four events. A restart begins it again. |

## Keys

A new idempotency key costs one probe of [the filter of keys](../server/index/README.md#the-filter-of-keys), whatever its form. The
[measurements](key-filter.md) are of 30 million random keys, on a busy machine. **The two other columns are
extrapolated,** with 0.6 keys an event.

| For each node | Measured | 30 billion events | 100 billion | How |
|---|---|---|---|---|
| Memory, outside the heap | 14.8 bits a key when just built | 23 to 32 GB | 75 to 105 GB | 10 to 14 bits a key |
| So, `--key-filter-mib` | | 36,864 | 110,592 | With some room to grow |
| New keys that still need a look-up | 0.2% when just built | 0.2 to 1.1% | The same | Each takes up to a read for each run of the index. |
| Disk | | 40 GB | 130 GB | The pages, and a quarter more for journals |
| Writes at the peak | | 11 MB/s, or 3 with time-ordered keys | The same | By arithmetic |
| Loading it after a start | 2 to 3 ns a key, and 0.3 to 0.7 µs for each that is added again from a journal | Up to 6 minutes | Up to 20 | Linear. With time-ordered keys the journals are short: under 1 and 3 minutes. |
| Building it | 1.2 µs a key | 6 hours of one core | 20 hours | Linear |
| Growing it, with random keys | | 12 hours at half a core, each time the log has grown by 40% | 40 hours | The same scan |

By default the filter may take half of what is left of the machine or container after one and a half times the heap, the
index's cache and 256 MiB. It gets at least a twenty-fourth of the heap's size, and with a heap under 256 MiB no more.

**When it does not fit,** answers stay right:

- Time-ordered keys, such as our clients' UUIDv7, lose nothing. The pages of old keys make way, and only a look-up in their
  range reads the disk. So with such keys alone, `--key-filter-mib 1024` is enough for any log.
- With random keys the pages overfill, and the node logs a warning. By the formula, 3% of new keys need a look-up at
  8 bits a key, 10% at 6 and a third at 4. A filter that is first built or loaded without room covers only the keys
  that fit, and every other key needs a look-up.

Random keys are also 60% of the index. With them, give the process a limit of 65,536 open files or more.

## The model of 30 billion events

[`bench history --aged`](../lab/harness/BENCHMARKS.md#history---aged) has random keys, a sixtieth of the index and of each cache and filter,
and next to no page cache. **Five voters, each with 8 cores and a disk of its own, carried 120,000 appends a second from a cold start.
They did not in the ten seconds after their leader was killed.** These are [two runs](cold-look-ups.md#a-question-for-separate-machines) on virtual machines.

| At the peak | Measured |
|---|---|
| Bystanders' p99 | 92 ms in the first 5 s, and then 84 and 104. On an empty log it was 80 and 84. |
| The worst group's p99, in the rush | 152 and 247 ms |
| Disk reads | 0.63 an append in all: 12,000 to 23,000 a second on each follower, and 1,000 on the leader |
| Cores of a node's process | 3.5 to 4.0 on a follower, and 3.0 on the leader |
| After the kill | The three followers that were left ran out of cores, and 21,000 and 72,000 calls got no answer. The killed voter voted again 1.5 s after its start. |

Voters that share a disk do not carry the peak: one gave three of them about 50,000 reads a second.

The model is optimistic in that its fans and old events lie closer together than real ones, its filters load 60 times
sooner, its filter of keys is not growing, and no large merge is under way.
[The journal](aged-model.md#what-the-model-gets-that-a-real-log-would-not) lists the rest. So do not restart voters just before an on-sale.

## A cluster for the real on-sale

At the peak, 120,000 appends a second are about 200,000 events, or 26 MB/s of log and index: 0.1 TB an hour. Run five voters:
replacing a disk takes half a day, and with three, a second failure in that time stops the cluster.

**Both sizes are extrapolated,** from the model and the tables above. They let three followers take all clients, as they must while one voter is away.

| For each voter | 30 billion events | 100 billion | How |
|---|---|---|---|
| Cores | 16 | 16 | Measured on the model: up to 5 for such a follower, on a machine whose 8 were too few. Extrapolated: 4 for a large compaction and 1 for growing the filter of keys. The rest is for a rush. A look-up's cost grows only with the logarithm of the size. |
| Disk | 8 TB of NVMe | 20 TB | Linear: 5.2 and 17.3 TB for the log, the index and its merges, and about a day at the peak on top |
| Random reads of 4 KiB a second, beside the log's syncs | 100,000 | 100,000 | Measured: 0.63 an append, so 25,000 for each of three, and 17,000 more in the second of a rush. Extrapolated: up to 1.6 times that, for fans in more runs and a fuller filter of keys. |
| Heap | 24 GiB | 70 GiB | Half is for [tag summaries](#tag-summaries). |
| `--index-cache-mib` | 12288 | 40960 | Linear, from the model's |
| `--key-filter-mib` | 1024, or 36864 with random keys | 1024, or 110592 | [Keys](#keys) |
| So, memory | 64 GiB, or 96 with random keys | 160 GiB, or 256 | One and a half times the heap, and those two |
| Network | 25 Gbit/s | The same | The leader sends 20 MB/s to each of four followers, up to 80 MB/s for each reader of everything, and about 200 MB/s, compressed, to a node that catches up. |

With a slower disk, [keep the fans in memory](#tag-summaries). Put read views on read replicas, which take subscribers and
whole-log reads off the voters. Each needs the same disk.

To replace a node faster, start it on a copy of its old disk: it then fetches only what is missing.

