# Catching up by files

## The problem

A node that lacks the whole log fetched it from the leader entry by entry, and indexed it again. [Half of that work](catching-up.md#on-one-machine) was the
index, which the other voters already had. At 30 billion events that is 8 to 12 hours for a new voter, and 4.5 or more for a damaged index.
[The guide](../server/node/CATCHING-UP.md) says what happens now.

## Whom to believe about an index

The hash chain proves a segment. It says nothing of an index, and a checksum only proves that a file is as its writer left it. These were weighed by argument.

| Check | Verdict |
|---|---|
| Compare two voters' files | They never have the same ones: flushes and merges follow the clock and a random choice. |
| Look up samples from the log | It finds one missing posting in a billion by luck only. |
| A second voter scans its own index | Hours of a busy voter's disk, and two indexes can share a fault of the code that flushes. |
| **A sum of hashes, kept as the log is read** | Order and layout do not matter, and it is stored with each flush. A voter gives it for an earlier position by taking away the batches since. |

Blocks also store counts of what came before them, which no posting covers. Each block adds a hash of its end and takes away one of its start, so a
sound index sums to zero, and the check needs no memory. `CopiedIndexTest` changes thirteen single entries under valid checksums, and each is found.

Not covered: a Bloom filter that was built wrongly and then given a right checksum. That needs a look-up of every name, and the node's own index has the same risk.

## What the hash chain leaves open

The chain covers the batches that extend it. Memberships, barriers, no-ops, skipped batches and the term in each record's header had only their checksums at first.
That could do harm. A copy reads the source's files as they lie, past the checks of an ordinary read, and the receiver writes its checkpoint from the memberships and
barriers in them. A record with a right checksum and the wrong contents, as a lost write of a deposed leader's entry would leave, could so have given it other voters, and
another idea of a majority. No event would have differed at first, so no comparison of chains would have shown it.

| Check, weighed by argument | Verdict |
|---|---|
| Put every entry into the chain | A new format, and every existing log keeps the gap. |
| A second voter hashes the whole segment | It reads as much as the source does, and of three voters it is the leader. |
| It sums the 32-bit digests in its offset files | Cheap, but they do not cover an entry's kind. |
| **It hashes an outline: all that is not a batch of the chain, and both ends of each term** | Two reads a segment, and a few for each election. `SegmentOutline` says why nothing else can differ. |

A majority of the other voters confirms each outline, and not just one besides the source: a file that is kept from an earlier attempt may have come from that very witness.
So the check does not ask where a file came from, and will serve for a folder or a bucket too. `SegmentOutlineTest` forges nine segments that pass every checksum and the chain.
In `CopiedSegmentsTest` the source has a forged membership, which the receiver took without a word when the check was taken out.

## Where segments enter a voter

| Way | Verdict |
|---|---|
| Before consensus starts | The simplest. But the voter gives no floor for hours, and [the outages that floors ended](seal-and-floor.md) would be back. |
| Into the running log | JRaft keeps its own idea of the last entry and of the membership. |
| **Into a folder aside, and then a restart of the runtime** | Healing restarts it already. The rejoin rules see a slow follower, and then an ordinary restart, so they need no new case. |

The price is in two places. Whatever has been copied but not put in place is no help when another voter dies, since a restart would then cost the voter its standing.
And for the moment after that restart, until a barrier has committed, the death of a second voter of three stops commits until it returns.

The leader had to learn one thing. JRaft searches for the end of a follower's log only backwards, and would have sent all that was copied once more.

## Figures

`bench catchup --empty`, one run each, with three voters and the load on one machine of 8 cores. Its disk copies the files at 250 to 300 MB/s. The time includes
the start of the process, which took 9 to 12 s there before its first line.

| | Seconds | Events/s | Share of a plain copy | p99 ms, before → during | Longest gap, ms |
|---|--:|--:|--:|---|--:|
| **30 million small events,** at 3,600 appends a second: entries | 47.2 | 644,000 | 0.35 | 11.6 → 36.8 | 50 |
| Segments and the index | 31.0 | 979,000 | 0.54 | 11.0 → 41.2 | 61 |
| **10 million full-size events,** at 12,000 a second: entries | 54.0 | 212,000 | 0.29 | → 145 | 66 |
| The index alone | 40.5 | 275,000 | 0.43 | → 155 | 44 |
| Segments and the index | 38.2 | 290,000 | 0.45 | → 195 | 80 |

In the last three the warm-up was too short, so the p99 before the return was about a second and says nothing.
The segments themselves arrived and were checked at the speed of the plain copy: 3.2 GB in 11 s, and 4.0 GB in 17 s. The index of 30 million took 10 s more.

## The index beside the segments

The index was at first copied after the segments, one file at a time. In a run of 33 s, the start of the process took 7, the segments 12, and the index 12,
most of that for its check. Now it is copied several files at once, and checked, while the last segments arrive. The checked index is handed to the runtime that has
the segments. They wait for it at most as long again as they took, since a long log's index takes hours.

`bench catchup --empty --behind 30000000 --scale 0.03`, alternately, on two virtual machines of 8 cores, each with three voters and the load. Every audit passed. The p99 before the return was 5.9 to 8.4 ms.

| | Seconds | Share of a plain copy | p99 ms during | Longest gap, ms |
|---|---|---|---|---|
| First machine: after the segments | 29.3, 22.4, 29.0 | 0.49, 0.49, 0.49 | 32, 42, 35 | 102, 87, 133 |
| **Beside them** | 22.2, 23.0, 24.4 | 0.63, 0.67, 0.61 | 38, 39, 66 | 35, 83, 146 |
| Second machine: after the segments | 17.1, 19.2, 18.5 | 0.95, 0.55, 0.64 | 28, 16, 17 | 59, 76, 77 |
| **Beside them** | 18.2, 14.9, 15.5 | 0.76, 0.71, 0.69 | 30, 28, 31 | 106, 85, 84 |

That is 13% less time on average, and a p99 that is a third higher for that time, since the same work shares the same cores. The plain copy itself ran at 265 to 406 MB/s, so one share says little.

## A pace

The same command on two more such machines, alternately.

| | Seconds | Share of a plain copy | p99 ms, before → during | Longest gap, ms |
|---|---|---|---|---|
| **As it is** | 18.9, 19.5, 19.7 | 0.88, 0.53, 0.56 | 6.6 → 28, 7.5 → 60, 7.8 → 38 | 107, 115, 150 |
| [At 150 MB a second](paths/paced-copy/README.md) | 38.0, 38.9, 38.9 | 0.39, 0.27, 0.34 | 7.2 → 11, 7.3 → 18, 6.7 → 16 | 33, 53, 43 |

So on one machine the two targets are traded for each other. The pace was not kept: a voter is away for twice as long, and where it has a machine of its own the buyers hardly notice the copy.
On a link that is faster than the one below, they might.

## 200 million, on separate machines

`bench catchup --seed 1 --scale 0.06 --behind 200000000 --connect …`, once. Three voters and the load each had a virtual machine of 8 cores, joined by a tunnel. The load was 7,200 appends a second, as in
[the run with entries](catching-up.md#figures); the voters' disks had 2 GB left for it. The log lay on one disk and the index on another, and the source's page cache had been emptied.

| | Seconds | Events/s | p99 ms, before → during | Longest gap |
|---|--:|--:|---|--:|
| Entries, on an earlier build | 205 | 990,000 | 20.9 → 20.6 | 55 ms |
| **Files** | 80.4 | 2,511,000 | 23.1 → 25.2 | 27 ms |

The process took 4 s to start. Then 21.9 GB of segments and 5.0 GB of index arrived and were checked in 74 s, at 360 MB a second, and the rest took 2 s. With no load it took 80 s too.
The audit passed, every call was answered, and there was no election. The node refused 6,060 reads, and answered the first ones after that rightly.

It would not have fitted before. A copy asked for twice its size in free space, though the log does not grow while segments are copied, and a node that refuses them needs the same room for the entries.

## At the full rate

`bench catchup --warm-up 30 --seconds 10`, with three voters and 120,000 appends a second on one machine of 32 cores and
one disk. Each row is one run, and the machine's speed varies. The runs could have 44 GB. The first three were stopped
there, some 45 s after the return and before the voter was ready, so they have no audit. Their p99 is that of the
five-second progress lines.

| Build | Missed | First round of segments | p99 ms during it | Calls with no answer |
|---|---|---|---|---|
| As it was | 20 million | 10.3 GB in 31 s | 205 to 3,015 | 7,000 to 14,000 a second, for 25 s |
| Syncs every 1 MiB, and recent segments stay cached | 20 million | 10.5 GB in 27 s | 164 to 1,704 | 2,000, and 147,000 in the second round |
| The same | 20 million, `--empty` | 10.5 GB in 37 s | 82 to 1,180 | None |
| **The source reads directly, too** | 12 million, `--empty` | 7.3 GB in 23 s | 51 to 541 | None |

The runs that ended passed their audits, and had no election:

| `--behind 12000000` | Seconds | Events/s | p99 ms, before → during | Longest gap, ms | Share of a plain copy |
|---|--:|--:|---|--:|--:|
| `--empty` | 53.4 | 537,000 | 45 → 410 | 354 | 0.40 of 558 MB/s |
| With its folder | 69.2 | 460,000 | 26 → 730 | 93 | |

Both had one more change, which was then taken out: a checked index was put in place before the second round of
segments, and not after the last. In the second run the node then found that index old enough to copy another, and that
round took 22 s in place of 11. The build without it has not run at the full rate.

**The bottleneck is the one disk.** In the run with `--empty` it took 750 to 930 MB of writes a second for the first
four seconds of the copy, and then about 440, while a read went from 0.2 to 5 ms. The two voters write 170 of those.
That leaves 270 for the copy, and the log grows by 80 meanwhile, so a second round of segments follows, and then 15 s of
entries and indexing. A million events a second would need about 590 in all. The cores are not the limit: the copy takes
less than two, of which the largest part is SHA-256. The voters also read some 10,000 pages a second from that disk
before the return, partly because this machine's kernel drops pages that have been idle for a minute. So buyers wait
whenever the disk is full of work.

| Found | Change |
|---|---|
| Four files were each synced every 8 MiB, and other work queued behind them. | Steps of 1 MiB. In a script with five writers, a small sync beside them had a p99 of 2.5 ms in place of 20. They wrote 1,960 MiB a second in place of 2,500, and on another machine 1,140 in place of 990. |
| The source dropped each segment from its page cache after sending it, even the newest, which decisions read. Its kernel read up to 8 MiB ahead of each file. | The source reads straight from the disk, and so leaves its cache as it is. The receiver keeps the segments of the last ten minutes cached. |

Where the cores are short and the disk is not, these changes do not help. `bench catchup --behind 10000000 --scale 0.06
--warm-up 30 --seconds 10`, alternately, with everything on 8 cores, took about a tenth longer with them. They were kept
for the calls that they save at the full rate. Every audit passed, and every call was answered.

| | Seconds | p99 ms during | Longest gap, ms | Share of a plain copy |
|---|---|---|---|---|
| Before the changes | 24.2, 21.4, 22.9 | 55, 48, 68 | 57, 80, 139 | |
| With them | 23.5, 25.9, 26.1 | 54, 98, 72 | 38, 35, 119 | |
| `--empty`, on another machine: before | 20.8, 21.8, 22.6 | 65, 59, 66 | 84, 87, 30 | 0.69, 0.82, 0.65 |
| With them | 23.2, 26.6, 21.1 | 48, 94, 60 | 26, 50, 103 | 0.60, 0.51, 0.75 |

What would meet the targets on one disk is writing less. The receiver could store what it copies
[compressed](compression.md), which is 3.75 times smaller. That was not built: a copy resumes by the length of its
files, and the folder's format would have to allow it first. Segments that the source has compressed already arrive so,
but those of a rush are still plain.

## Evidence

`CopiedIndexFilesTest` and `CopiedSegmentsTest` kill the receiver and the source half way, and damage the source, on real processes. With the check of the contents taken out, or the
leader's new search, one of its tests fails. Fault runs copy too, since their segments are small: in three rounds 16 copies of segments and 3 of an index were put in place, and no promise was broken.

Once their load changed rules several times a second, fault runs copied no index at all, because a witness gave no digest across a change of the rules. It now remembers
what the last 256 changes added. Two new faults kill, freeze or damage the source half way. In a round of three minutes on five voters (`v2`, seed 217920300, with
`--faults copy_source_dies,copy_source_damaged,wiped_disk,kill,power_loss,flipped_bit`), three copies broke off that way, and 7 of segments and 7 of an index were put in place. No promise was broken there, or in three shorter rounds on three voters, on earlier builds.

One test's workload changed after it was written. In `CopiedSegmentsTest`, the empty voter's case gained 30 large appends, so that no barrier confirms the node before it is killed. Its assertions are the same.

## Missed

- **A p99 that at most doubles, on one machine.** It is four to nine times higher on 8 cores that all share, and the longest gap passed 100 ms in some runs.
- **70% of a plain copy** is reached in some runs and not in others. The start of the process, when it touches its heap, takes up to a third of the time.
- **The speed and the p99 at the full rate on one machine,** whose [disk is too slow](#at-the-full-rate) for three
  voters and a copy. No run with 20 million missed events fitted into 44 GB.

*Wrong guess.* That a read replica knows its leader. It hides that while it is out of date, so the ones that needed a copy most never began one.
