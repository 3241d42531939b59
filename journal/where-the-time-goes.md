# Where the time goes

The main job at full size is `history --aged`: 120,000 appends a second on the model of 30 billion events, and a hot show.
`e82adefd` collapses under it, for want of disk reads. Today's build carries it, but **its worst group waits 10 to 14 times
as long as the target of 50 ms,** and about 100 times the limit. The cores are now what it lacks.

Three voters and the load shared a virtual machine that ran nothing else: 32 AMD EPYC virtual cores, 128 GiB, one virtual
disk with ext4, Linux 6.18 and JDK 25. Its host had other tenants. So a "machine" below is a process. Each comparison had a
fresh virtual machine, on which its two builds took turns.

    export AWS_EC2_METADATA_DISABLED=true KESTREL_JAVA_OPTS=-Dkestrel.bench.skipEmptyLog=true
    journal/paths/where-the-time-goes/watch.py --perf ./kestrel bench history --aged --node-build ../other/kestrel

[`watch.py`](paths/where-the-time-goes/watch.py) reads the nodes' metrics and `/proc` each second, looks three times a
second for threads that sleep on the disk, and samples kernel stacks for 4 s. The property leaves out the run on an empty
log, so `slowdown` was not measured.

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

This is `72ff72b5`, in two runs.

| A purchase, ms | Typical | Slowest 1% |
|---|--:|--:|
| **The limit** | 4.5 | 7 |
| Bystanders, whole run (the p99 without the first 5 s) | 28, 44 | 336, 524 |
| The crowd's sales | 81, 122 | 215, 198 |
| The crowd's refusals | 202, 248 | **502,** 636 |
| Other fans' holds during the crowd | 170, 258 | 495, **698** |

| Stage, p50 / p99 in ms, in the second run | Calm | The 4 s around the crowd |
|---|--:|--:|
| Front: a decision's read | 1.1 / 24 | 3.6 / 121 |
| Front: `gateway` | 0.6 / 16 | 1.1 / 48 |
| Front: `resolve`, with its queue | 2.5 / 14 | 7.7 / 241 |
| Front: `bundle` | 0.07 / 2.7 | 0.07 / 4.5 |
| Front: `upstream`, which spans the leader's | 22 / 73 | 46 / 141 |
| Leader: `resolve` | 0.7 / 16 | 0.8 / 19 |
| Leader: `queue` | 1.7 / 40 | 9.4 / 97 |
| Leader: `batch` | 1.4 / 15 | 2.3 / 18 |
| Leader: `replicate` | 12 / 34 | 17 / 50 |
| Within it, a sync of the log | 1.9 / 6.8 | 2.5 / 9.6 |

| Threads at a time, in the second run | Computing | Sending | Disk, on a core | Other kernel work | Asleep on the disk | Waiting for a core |
|---|--:|--:|--:|--:|--:|--:|
| Leader | 4.9 | 0.3 | 0.3 | 0.4 | 0.4 | **7.0** |
| Each follower | 5.0 | 0.8 | 0.5 | 0.4 | 0.6 | **6.9** |
| Clients and the load | 4.1 | 1.4 | 0.2 | 0.7 | Not sampled | **6.2** |

**Why the slowest were slowest.** They came in the crowd's second, and waited for cores. Commits then fell to 89,000 to
104,000 a second, and the backlog took a second or two to clear.

## Every run

Latencies are p99s in ms, and ∞ means that over 1% of a group had no answer. "Host" is the seconds that all cores together
waited for the host; above about 100 the machine was starved, and its tails say little. Every audit passed.

### `history --aged`

Both builds of a comparison were driven by the later one's load and client. "No answer" includes the leader's kill.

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

1. `aabd62ac` is the build before the work on speed. Both builds filled the disk with about 100,000 reads a second. A
   sync of the log waited behind them, 7 ms at the median. Fronts gave their look-ups up after 250 ms and the leader read
   the same again: its `resolve` had a p99 of 0.9 to 1.7 s.
2. **The model had 16.9 GiB for tag summaries, where it has 12 before and after,** so all fans fitted in memory. These four
   runs compare only with each other. `ddaef4db` has counts in memory, a spared leader, crowds that wait in their clients and
   background work that gives way, all timed as one group. `dc95e7b1` adds [bundles](bundles.md). Each follower's one `front`
   thread was then running or waiting for a core 89% of the time, and `bundle` had a p99 of 100 to 120 ms.
3. `8d17f8ea` resolves on a pool, and the p99 of `bundle` is 2 ms. `72ff72b5` adds larger batches, slack for a rush and
   two mends, as one group. **That group may have slowed `replicate`:** its calm median went from 6.1 ms in the quiet run to 8.0
   and 12.0, and at 250,000 offered from 13 to 22. We suspect the larger batches (`995b1a77`), and did not time them alone.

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

| `storm`, one run each | `aabd62ac` | `ddaef4db` | `dc95e7b1` | `cf3f37c8` |
|---|--:|--:|--:|--:|
| All answered, s | 0.31 | 0.35 | 0.40 | 0.39 |
| Bystanders' slowdown | 12.1 | 5.7 | 5.6 | 5.8 |

## Not run

Separate machines, `failover`, `spread`, `catchup`, `--rules`, ten minutes of `onsale`, and `0ab8097`. Crowds and overloads
were recorded for `aabd62ac`, and not for `e82adefd` itself. No change was timed alone, except bundles.
