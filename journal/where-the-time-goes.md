# Where the time goes

The main job at full size is `history --aged`: 120,000 appends a second on the model of 30 billion events, and a hot show.
`e82adefd` collapses under it, for want of disk reads. On a quiet host `f2594d53a` carries it, and **its worst group
waits 78 to 151 ms.** That misses the target of 50, and is 11 to 22 times the limit. The cores are what it lacks.
[One build](one-build.md) has every run of `f2594d53a`. The runs on this page are of the builds before it.

Three voters and the load shared a virtual machine that ran nothing else: 32 AMD EPYC virtual cores, 128 GiB, one virtual
disk with ext4, Linux 6.18 and JDK 25. Its host had other tenants. So a "machine" below is a process. Each comparison had a
fresh virtual machine, on which its two builds took turns.

    export AWS_EC2_METADATA_DISABLED=true KESTREL_JAVA_OPTS=-Dkestrel.bench.skipEmptyLog=true
    journal/paths/where-the-time-goes/watch.py --perf ./kestrel bench history --aged --node-build ../other/kestrel

[`watch.py`](paths/where-the-time-goes/watch.py) reads the nodes' metrics and `/proc` each second, looks three times a
second for threads that sleep on the disk, and samples kernel stacks for 4 s. The property leaves out the run on an empty
log, and with it `slowdown`. Two runs of `d94fff9e` had it, 2.0 and 1.1, and one of `f2594d53a`: 3.5.

## The limit

| What | Measured alone | The job needs at least |
|---|---|---|
| Bare replication of the same bytes, `bench floor` | p50 3.3 ms, p99 5.8; p99 3.7 on another host | One for each sale |
| A client's round trip, by the nodes' heartbeats | 0.4 to 0.7 ms | Two: a read and an append |
| Random reads of the disk, [`reads.c`](paths/cold-look-ups/reads.c) | 0.1 ms each; 76,000 a second with hints, 110,000 with AIO | One, for a fan that is not in memory |
| Cores | 32 | 6.2, at the 52 µs an append of [a prototype](fronts.md#where-the-time-goes) with no index files |

Nothing would be full, even with the crowd's 10,000 sales on top. So **the limit is about 4.5 ms for the typical purchase,
and 7 ms for the slowest 1%:** the floor, two round trips and a read.

## The table

This is `f2594d53a`, in three runs on a quiet host. The stages and threads are those of the middle one.

| A purchase, ms | Typical | Slowest 1% |
|---|--:|--:|
| **The limit** | 4.5 | 7 |
| Bystanders; the p99 leaves out the first 5 s, in which it was 40 to 53 | 18 to 23 | 55 to 74 |
| The crowd's sales | 50 to 82 | **78 to 151** |
| The crowd's refusals | 32 to 42 | 55 to 101 |
| Other fans' holds during the crowd | 27 to 36 | 73 to 120 |

| Stage, p50 / p99 in ms | The calm seconds before the crowd | The 4 s around it |
|---|--:|--:|
| Front: a decision's read | 0.4 / 9.0 | 0.5 / 9.5 |
| Front: `gateway` | 0.3 / 3.0 | 0.4 / 4.4 |
| Front: `resolve`, with its queue | 1.8 / 6.8 | 2.0 / 8.1 |
| Front: `second_index` | 2.2 / 13 | 2.5 / 9.6 |
| Front: `bundle` | 0.06 / 1.1 | 0.06 / 1.3 |
| Front: `upstream`, which spans the leader's | 8.6 / 26 | 10 / **39** |
| Leader: `resolve` | 1.0 / 7.1 | 1.2 / 9.1 |
| Leader: `queue` | 0.4 / 4.6 | 0.6 / **15** |
| Leader: `batch` | 1.1 / 7.4 | 1.3 / 8.8 |
| Leader: `replicate` | 4.4 / 14 | 5.1 / 14 |
| Within it, a sync of the log | 1.5 / 5.2 | 1.5 / 5.4 |

| Threads at a time | On a core | Waiting for one | Asleep on the disk | The largest |
|---|--:|--:|--:|---|
| Leader | 5.9 | 4.5 | 0.5 | The index's background work 1.7; checks 1.5; `ForkJoinPool` 0.4; the serial step 0.4 |
| Each follower | 6.5 | 4.1 | 0.7 | Gateway 2.0; the index's background work 1.7; checks 0.8; cold look-ups 0.2 |
| Clients and the load | 6.2 | 3.4 | Not sampled | Event loops 5.5; the benchmark's sweeps of the page cache 0.6 |

This is the picture of `d94fff9e` again. The leader's `queue` once more tells the
runs apart: its p99 in the rush was 47, 15 and 13 ms, where the worst group had 151, 90 and 78. Six or seven cores were
idle in every second, and the disk made 12,000 reads a second at 0.17 ms.

## The table of `d94fff9e`

This is `d94fff9e`, in three runs on a quiet host. The stages and threads are those of the middle one.

| A purchase, ms | Typical | Slowest 1% |
|---|--:|--:|
| **The limit** | 4.5 | 7 |
| Bystanders; the p99 leaves out the first 5 s, in which it was 40 to 48 | 18 to 19 | 52 to 63 |
| The crowd's sales | 40 to 81 | **74 to 122** |
| The crowd's refusals | 31 to 35 | 65 to 90 |
| Other fans' holds during the crowd | 27 to 29 | 68 to 102 |

| Stage, p50 / p99 in ms | The calm seconds before the crowd | The 4 s around it |
|---|--:|--:|
| Front: a decision's read | 0.4 / 7.4 | 0.5 / 13 |
| Front: `gateway` | 0.3 / 3.7 | 0.4 / 5.0 |
| Front: `resolve`, with its queue | 1.7 / 6.7 | 1.9 / 8.3 |
| Front: `bundle` | 0.06 / 1.0 | 0.06 / 1.2 |
| Front: `upstream`, which spans the leader's | 8.3 / 26 | 9.2 / **50** |
| Leader: `resolve`, now with its wait for the pool | 0.9 / 6.0 | 1.0 / 11 |
| Leader: `queue` | 0.4 / 4.7 | 0.5 / **34** |
| Leader: `batch` | 1.1 / 7.5 | 1.3 / 9.4 |
| Leader: `replicate` | 4.5 / 13 | 4.8 / 16 |
| Within it, a sync of the log | 1.5 / 5.4 | 1.5 / 5.2 |

| Threads at a time | On a core | Waiting for one | Asleep on the disk | The largest |
|---|--:|--:|--:|---|
| Leader | 5.9 | 4.2 | 0.6 | The index's background work 1.6; checks 1.5; `ForkJoinPool` 0.4; the serial step 0.4 |
| Each follower | 6.4 | 4.0 | 0.6 | Gateway 2.0; the index's background work 1.7; checks 0.7; cold look-ups 0.2 |
| Clients and the load | 6.2 | 3.3 | Not sampled | Event loops 5.5; the benchmark's sweeps of the page cache 0.6 |

- **The crowd no longer leaves a backlog of seconds.** The index's background work falls from about 5.3 cores to 3 in its
  second, and is back at 5 to 6 within two.
- **The leader's `queue` is what differs between the runs.** Its p99 in the rush was 46, 34 and 9 ms, where the worst group
  had 122, 104 and 74.
- **Bystanders alone miss the target.** The calm stages' medians add up to 11 ms of their 18. We take the rest to be the
  clients' and gateways' ticks and waits for a core, which no stage measures.
- **The cost fell little:** from 25.5 cores to 24.9. Merges grew from 0.65 of a core on each voter to 0.8.
- **A busy host still breaks it.** `a3107363` left 22,631 calls unanswered after the leader's kill, and in a short trial fell
  behind for good. `d94fff9e` met no busy host.

## The table of `517f8bf2`

This is `517f8bf2`, in the one of its two runs that had a quiet host. **In the other the host kept the cores waiting for
517 s. The cluster then committed 111,325 a second, and about two million calls had no answer.** It has no cores to spare.

| A purchase, ms | Typical | Slowest 1% |
|---|--:|--:|
| **The limit** | 4.5 | 7 |
| Bystanders; the p99 leaves out the first 5 s, in which it was 62 | 27 | 344 |
| The crowd's sales | 108 | 201 |
| The crowd's refusals | 170 | **611** |
| Other fans' holds during the crowd | 157 | 592 |

| Stage, p50 / p99 in ms | The calm seconds before the crowd | The 4 s around it | Calm, on an empty log (`cf3f37c8`) |
|---|--:|--:|--:|
| Front: a decision's read | 0.8 / 15 | 1.4 / 48 | 0.2 / 4.7 |
| Front: `gateway` | 0.4 / 6.7 | 0.7 / 38 | 0.1 / 0.5 |
| Front: `resolve`, with its queue | 2.1 / 9.5 | 4.4 / **146** | 0.9 / 2.5 |
| Front: `second_index`, for the 8% that have a witness | 3.4 / 15 | 6.2 / 46 | |
| Front: `bundle` | 0.06 / 2.2 | 0.07 / 3.9 | 0.05 / 1.0 |
| Front: `upstream`, which spans the leader's | 14 / 73 | 40 / **134** | 5.5 / 13 |
| Leader: `resolve` | 0.7 / 15 | 0.8 / 43 | 0.4 / 1.5 |
| Leader: `queue` | 0.8 / 22 | 3.8 / 83 | 0.3 / 1.7 |
| Leader: `batch` | 1.1 / 12 | 1.8 / 16 | 0.9 / 3.4 |
| Leader: `replicate` | 7.6 / 35 | 13 / 48 | 3.3 / 7.4 |
| Within it, a sync of the log | 1.7 / 6.6 | 1.8 / 7.1 | 1.0 / 3.9 |

Percentiles are interpolated within the metrics' buckets. The next table counts threads at a time, over the measured 30 s.
Time on a core is divided by the kernel stacks of a quiet run of `72ff72b5`, since this run had none sampled.

| | On a core | Computing | Sending | Disk | Other kernel work | Asleep on the disk | Waiting for a core |
|---|--:|--:|--:|--:|--:|--:|--:|
| Leader | 5.8 | 82% | 5% | 5% | 7% | 0.3 | **5.7** |
| Each follower | 6.6 | 75% | 12% | 7% | 6% | 0.5 | **5.4** |
| Clients and the load | 6.5 | 64% | 22% | 3% | 11% | Not sampled | **5.0** |

| Cores | |
|---|---|
| Leader | Checks 1.4; the index's flushes, merges and upkeep 1.2; `ForkJoinPool` 0.5; the serial step 0.4; peers' sockets 0.3 |
| Each follower | Gateway 2.0; flushes, merges and upkeep 1.3; checks 0.9; cold look-ups 0.6; applying 0.4 |
| Clients and the load | Event loops 5.7; the benchmark's sweeps of the page cache 0.6 |

### Why the slowest were slowest

- **They came with the crowd, and waited for cores.** In the crowd's second commits fell to 108,000, where about 130,000 were
  due. The next second cleared that backlog, at 158,000. Buyers' p99 was 528 and 893 ms in those two seconds, and 47 to 143
  in every other one.
- **Only part of that wait is inside the nodes.** Their stages' p99s add up to about 370 ms. We take the rest to be
  the clients' queues, which no stage measures. The driver itself was at most 26 ms late.
- **The disk is no longer the cause.** It made 25,000 reads a second at 0.18 ms, a third of what it can, and a sync took no longer
  in the rush.
- **The machine is full at about 83%.** Threads waited for a core nearly as long as they ran, while 5 to 7 cores were idle in
  every second. Even overloads left 3 idle. We suspected that the kernel stops searching for an idle core at such a load. See [the trials](#short-trials).
  On an empty log the machine is 72% busy, a follower's threads wait a quarter as long, and the worst group has 42 to 79 ms.

### What stood in the way

The aged log takes 25.5 cores, and an empty one 22. The difference is in merges, cold look-ups, checks and the sweeps, and
with it the stages take 2 to 4 times as long at the median. So the next steps are less work, not new coordination:

1. The index's background work takes 3.8 cores on the three voters. In two runs of `72ff72b5` it gave up only about one of them for the rush.
2. The fans' counts miss fitting into the model's memory by 17 MiB, which is about 1 GiB at the real size. That costs 0.17 reads an
   append, and half a core on each follower.
3. Clients' calls cost 5.7 cores in the clients, and 4 in the gateways.

## Short trials

[`trial.py`](paths/where-the-time-goes/trial.py) stops the aged run 6 s after its crowd, before the kill and the audit. So
these steer, and are no results. Each is one run. A second's p99 is the highest that the progress line shows.

### Settings, each alone, on `2903aa6a`

| Setting | Calm seconds' p99, median | Worst second | Calm `replicate`, p50 | Cores, calm; in the rush | Longest safepoint, ms | Host |
|---|--:|--:|--:|--:|--:|--:|
| The defaults | 75 | 963 | 9.1 | 25.4; 25.6 | 11 | 1 |
| The defaults, on another machine | 66 | 1,065 | 7.6 | 25.5; 28.2 | 17 | 3 |
| The JVM's usual limits on inlining | 62 | 729 | 7.9 | 25.5; 26.3 | 20 | 1 |
| G1 in the nodes, with a goal of 10 ms | 78 | 1,245 | 8.7 | 25.6; 26.8 | 41 | 2 |
| Each process pinned to 8 cores, **which is no setting of the store** | 55 | 639 | 4.7 | 26.8; 28.5 | 5 | 1 |

- **No flag gained anything that one run can show,** so none changed. Huge pages and compact headers are on already, and
  were not tried off. Nor were the sizes of the young generation, the pools and the event loops.
- **The collector is not why the crowd waits.** Shenandoah's safepoints took 5 to 20 ms. But the leader collected for 0.8 s
  of every 4, with half a core, and a crowd often meets that.
- **Nor are the nodes' compilers.** A node deoptimised 6 to 17 times in the crowd's 2 s. The clients did 34 to 58 times, and
  their optimising compiler then took 0.2 to 1.2 cores.
- **Threads seem to wait beside idle cores because of where the kernel puts them.** In a backlog 35 threads waited, while 5 cores
  were idle in every third of a second. The idle time was spread over all cores, at 3 to 31% each, so none is held
  back. Pinning took a sixth off the calm waits for a core, and halved `replicate`. This kernel has a setting of its own,
  `sched_vcpu_pack=15`, whose name suggests that it packs threads onto fewer cores. We left it alone, so that is a guess.

### Cores by thread

These are hundredths of a core on a quiet host, but for `a3107363`, whose host was busy. Each column has a group of changes.
A thread's row shows the gain of those that touched it. No change was timed alone at full size.

| Thread | `2903aa6a` | `694dc8c4` | `a3107363` | What changed |
|---|--:|--:|--:|---|
| Follower: cold look-ups | 55 | 17 | 18 | Ids are packed as numbers, so most fans' counts fit |
| Follower: checks | 87 | 72 | 79 | The same, and bundles that are read in place |
| Follower: gateway | 194 | 199 | 170 | Longer ticks, and no pool or queue of Netty's |
| Follower: merges | 65 | **86** | 66 | Later and more even merges; then rests |
| Follower: flushes and upkeep | 90 | 89 | 74 | Fewer native calls; counts packed without decoding |
| Leader: checks | 142 | 134 | 150 | |
| Leader: compression and proposing | 75 | 77 | 68 | The proposer waits for no helper |
| Clients' loops | 551 | 531 | 507 | Ticks, deadlines and the fair queue |
| **All four processes** | 2,550 | 2,480 | 2,330 | |

The profiles were flat. The largest parts of a follower's gateway were its sockets (46) and Netty (27), and of the leader's
checks `NameTable.lookUp` (18). The leader spent 62 on zstd. The clients spent 126 on their sockets, 48 in Netty, and 73 on
decompressing for subscribers. **In an overload the clients' `Deadlines.expire` took 90,** against 4 when calm, so the
overload fed itself. `b4b0e069` changed that.

| Compared on one machine, in this order | Worst second's p99 | Host |
|---|--:|--:|
| `2903aa6a` | 3,670, and rising | 76 |
| `694dc8c4` | 795 | 19 |
| `2903aa6a` | 1,065 | 3 |
| `694dc8c4`, with the profiler | 168 | 1 |
| On another: `694dc8c4` | 1,966 | 369 |
| `a3107363` | 7,078, and rising since before the crowd | 376 |

## Every run

Latencies are p99s in ms, and ∞ means that over 1% of a group had no answer. "Host" is the seconds that all cores together
waited for the host; above about 100 the machine was starved, and its tails say little. Every audit passed.

### `history --aged`

In comparisons 1 to 4 the later build's load and client drove both. In 5 each had its own, and its own model.
"No answer" includes the leader's kill.

| Comparison | Build | Seed | Commits a second | No answer | Worst | Cold | New leader | Reads an append | Host |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | `e82adefd` | 466655974 | 50,657 | 3,859,460 | ∞ | ∞ | ∞ | 1.6 | 756 |
| | `aabd62ac` | 2061632912 | 31,263 | 3,428,508 | ∞ | ∞ | ∞ | 1.7 | 803 |
| | `e82adefd` | 1328035774 | 61,637 | 1,735,100 | ∞ | ∞ | ∞ | 1.4 | 5 |
| | `aabd62ac` | 468526940 | 70,571 | 1,292,741 | ∞ | 18,874 | ∞ | 1.3 | 8 |
| | `e82adefd` | 1594101535 | 83,000 | 1,199,798 | ∞ | 27,787 | ∞ | 1.2 | 3 |
| | `aabd62ac` | 368748203 | 84,418 | 1,197,241 | ∞ | 18,350 | ∞ | 1.2 | 2 |
| 2, **a lighter model** | `ddaef4db` | 1623204575 | 120,746 | 0 | 2,621 | 229 | 8,905 | 0.04 | 77 |
| | `dc95e7b1` | 1751721030 | 121,665 | 0 | 1,245 | 184 | 10,543 | 0.03 | 80 |
| | `ddaef4db` | 1617039520 | 121,384 | 1,612 | ∞ | 311 | 4,981 | 0.04 | 10 |
| | `dc95e7b1` | 675650314 | 121,099 | 0 | 698 | 117 | 883 | 0.04 | 13 |
| 3 | `8d17f8ea` | 679487901 | 120,995 | 174,594 | 1,032 | 250 | ∞ | 0.21 | 194 |
| | `72ff72b5` | 601591182 | 121,279 | 0 | 502 | 80 | 3,009 | 0.21 | 15 |
| | `8d17f8ea` | 1406200356 | 121,184 | 1,261 | 768 | 129 | 7,999 | 0.21 | 18 |
| | `72ff72b5` | 1714124029 | 121,040 | 0 | 698 | 147 | 672 | 0.22 | 10 |
| 4 | `517f8bf2` | 89959227 | 111,325 | 1,956,935 | ∞ | ∞ | ∞ | 0.24 | 517 |
| | `e82adefd` | 1009922352 | 68,424 | 2,713,226 | ∞ | ∞ | ∞ | 1.4 | 286 |
| | `517f8bf2` | 1675285306 | 121,205 | 0 | 611 | 62 | 911 | 0.21 | 3 |
| Alone | `694dc8c4` | 1965622629 | 121,225 | 0 | 157 | 59 | 169 | 0.10 | 10 |
| Alone | `a3107363` | 1639477770 | 121,019 | 22,631 | 135 | 109 | 24,887 | 0.08 | 351 |
| 5 | `e82adefd` | 824332011 | 72,572 | 1,172,118 | ∞ | ∞ | ∞ | 1.3 | 31 |
| | `d94fff9e` | 1469528732 | 121,316 | 0 | 122 | 48 | 124 | 0.10 | 4 |
| | `e82adefd` | 1196395992 | 75,330 | 886,080 | ∞ | 10,748 | ∞ | 1.3 | 4 |
| | `d94fff9e` | 864129681 | 121,325 | 0 | 104 | 40 | 161 | 0.10 | 2 |
| | `e82adefd` | 1278443732 | 87,477 | 936,211 | ∞ | 4,719 | ∞ | 1.2 | 4 |
| | `d94fff9e` | 938331829 | 121,418 | 0 | 74 | 46 | 143 | 0.10 | 14 |

1. `aabd62ac` is the build before the work on speed. Both builds filled the disk with about 100,000 reads a second. A
   sync of the log waited behind them, 7 ms at the median. Fronts gave their look-ups up after 250 ms and the leader read
   the same again: its `resolve` had a p99 of 0.9 to 1.7 s.
2. **The model had 16.9 GiB for tag summaries, where it has 12 before and after,** so all fans fitted in memory. These four
   runs compare only with each other. `ddaef4db` has counts in memory, a spared leader, crowds that wait in their clients and
   background work that gives way, all timed as one group. `dc95e7b1` adds [bundles](bundles.md). Each follower's one `front`
   thread was then running or waiting for a core 89% of the time, and `bundle` had a p99 of 100 to 120 ms.
3. `8d17f8ea` resolves on a pool, and the p99 of `bundle` is 2 ms. `72ff72b5` adds larger batches, slack for a rush and
   two mends, as one group. **That group may have slowed `replicate`:** its calm median went from 6.1 ms in the quiet run to 8.0
   and 12.0, and at 250,000 offered from 13 to 22. The larger batches (`995b1a77`) were later timed alone,
   once, at 250,000 offered. With them `517f8bf2` committed 184,037 a second (seed 713767880, host 3), and without them 170,463
   (552546223, host 28). They moved the median wait from `queue` (18 to 10 ms) to `replicate` (14 to 23), and `upstream` stayed at 55.
   So they are no loss in an overload. On the aged log they were not timed alone.
4. There was time for only these three runs. The first was behind already in its warm-up, with only 26,000 reads a second. Its
   killed voter voted again after 13.6 s, and that of the quiet run after 5.0.

### An empty log

`aabd62ac` and `cf3f37c8` each had their own client. `--rate` runs had `--seconds 30`, and one run each.

| `onsale` | Build | Seed | Commits a second | Worst, and of later crowds | Bystanders' p50; p99 | Cores | Host |
|---|---|---|--:|--:|--:|--:|--:|
| `--crowds 5` | `aabd62ac` | 392631346 | 120,919 | 90; 47, 128, 66, 315 | 12.0; 31 | 23.3 | 85 |
| | `cf3f37c8` | 902488930 | 120,992 | 79; 39, 30, 40, 59 | 9.9; 23 | 22.0 | 15 |
| Plain | `aabd62ac` | 104830675 | 120,985 | 464 | 15.6; 82 | 23.2 | 134 |
| | `cf3f37c8` | 1828314800 | 120,851 | 42 | 8.9; 20 | 21.6 | 3 |
| `--rate 250000` | `ddaef4db` | 1110321324 | 131,459 | ∞ | 7,315; ∞ | 28.2 | 11 |
| | `dc95e7b1` | 562015343 | 165,977 | ∞ | 3,871; ∞ | 28.1 | 7 |
| | `8d17f8ea` | 500576794 | 192,542 | ∞ | 2,300; ∞ | 28.2 | 1 |
| | `72ff72b5` | 158450297 | 175,886 | ∞ | 2,875; ∞ | 28.4 | 6 |
| `--rate 500000` | `aabd62ac` | 709539440 | 136,049, of a best 209,193 | ∞ | ∞ | 27.8 | 5 |
| | `cf3f37c8` | 629992250 | 158,706, of a best 203,949 | ∞ | ∞ | 28.3 | 17 |

At the usual rate the older build met the busier host both times, so some of the gain in its tails may be the host's. At
500,000, calls with neither an answer nor a time to retry fell from 6,186 to none. In all overloads the load took 10 to 13 cores.

Later, the load and client of `517f8bf2` drove the nodes of both builds:

| `onsale` | Nodes | Seed | Commits a second | Worst, and of later crowds | Bystanders' p50; p99 | Cores | Host |
|---|---|---|--:|--:|--:|--:|--:|
| `--crowds 5` | `e82adefd` | 317292295 | 120,889 | 35; 41, 68, 50, 114 | 8.7; 20 | 22.3 | 11 |
| | `517f8bf2` | 746755852 | 120,945 | 47; 42, 69, 37, 45 | 9.6; 21 | 22.3 | 7 |
| `--rate 500000` | `e82adefd` | 1488398084 | 141,047, of a best 206,699 | ∞ | ∞ | 28.1 | 2 |

**So on an empty log at the usual rate, the new nodes show no gain over the old.** What was gained above is the client's,
which spares the leader, or the host's. At 500,000, 33 calls had neither an answer nor a time to retry.

| `storm`, one run each | `aabd62ac` | `ddaef4db` | `dc95e7b1` | `cf3f37c8` |
|---|--:|--:|--:|--:|
| All answered, s | 0.31 | 0.35 | 0.40 | 0.39 |
| Bystanders' slowdown | 12.1 | 5.7 | 5.6 | 5.8 |

### Other scenarios, one run each

| `bench` | Build | Seed | Result | Host |
|---|---|---|---|--:|
| `storm` | `694dc8c4` | 1187017910 | All answered in 0.41 s; slowdown 6.3. The load took 13.9 cores. | 0 |
| | `e3abe65d` | 807287324 | 0.36 s; 5.3 | 0 |
| `storm --rules` | `a3107363` | 1100475812 | 0.47 s; 13. `71d7ab40` had 0.20 s. | 2 |
| | `d94fff9e` | 2099721412 | 0.26 s; 10, after `8f657aa3` and `82c11043` | 1 |
| `storm --pick` | `a3107363` | 1703299695 | 0.69 s; 8.1. 20,000 seats went in 5,667 sales. | 6 |
| | `d94fff9e` | 542530456 | 0.62 s; 8.3 | 1 |
| `failover --times 3` | `694dc8c4` | 1650789505 | Pauses: `kill` 72, 43, 58 ms; `pause` 655, 633, 635; `planned` 35, 28, 35. Slow seconds 1, 2 and 0. All answered. | 5 |
| `failover --times 1`, slow voters | `a3107363` | 215624205 | The p99 when calm, and from 5 s on: `leader_cpu` 31, 46; `leader_freezes` 21, 27; `front_cpu` 15, 39; `leader_link` 168, **5,636;** `front_link` 176, **1,606.** All answered. | 630 |
| `onsale --rate 250000 --seconds 30` | `694dc8c4` | 1263474532 | 186,268 a second; 727,369 unanswered. The load took 10.3 cores. | 33 |
| `onsale --rules --seconds 30` | `e3abe65d` | 20665695 | Worst 32; bystanders' p50 10 and p99 19; subscribers 38; floor 3.0; 154 µs an append | 1 |
| `spread --rate 300000` | `e3abe65d` | 636570541 | 283,558 a second; p50 93, p99 1,897; 93 µs an append | 1 |
| `catchup` | `e3abe65d` | 1540043531 | 868,729 events a second; slowdown 2.0; longest pause 14 ms | 2 |

**`onsale --rules` and `spread` are worse than on `7aa19acb`,** which had a worst p99 of 17 ms, and 291,000 a second at 283 ms.
They did not alternate with it, and we did not look for the cause.

`onsale --seconds 600` on `e3abe65d` **has no figures:** the time allowed ended during its audit. Its load had run to the end.
The first p99 of the progress line, read every 15 s, was 10 to 73 ms and mostly 15 to 30. No node called another slow.

## Not run on those builds

`interfaces`, `0ab8097`, the `partition` fault, and more than 30 s on the aged log, so no run shows the merges' long-run
cost there. Plain `onsale` and `--rate 500000` last ran on `517f8bf2` and `cf3f37c8`. Crowds and overloads of `e82adefd`
were recorded only with the newer client. Only bundles and the larger batches were timed alone.
