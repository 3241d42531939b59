# Background work gives way

## The problem

In a crowd the index's flushes and merges take one to three cores, and the threads that commit wait for a core about as long as they run. An earlier trial
gave the index's threads `nice 10`, which took the worst p99 of five crowds from 40–150 ms to 26–33. But a process without privilege cannot take that back.

## Options

[`yielding.c`](paths/background-work/yielding.c) passes calls of 450 µs through three threads, beside two threads that only compute. It ran on five cores of a virtual
machine with Linux 7.3, whose other cores were busy. Each cell has three runs of a second, in turns; [all are here](paths/background-work/runs.txt).

| The background threads | The calls' p99 at a load of 3.3 cores, ms | At 4 cores | Cores that the background got at 3.3 |
|---|---|---|---|
| None | 2.1 to 2.6 | 5.3 to 6.2 | |
| As any other | 118 to 146 | 118 to 262 | 1.8 |
| `SCHED_BATCH`, also with slices of 100 ms | 106 to 223 | 272 to 437 | 1.9 |
| `nice 10` | 62 to 179 | 123 to 285 | 1.6 to 2.0 |
| `SCHED_IDLE` | 2.1 to 2.8 | 9.6 to 15 | 0.7 |
| **They rest whenever a short sleep ends late** | 2.9 to 3.1 | 7.6 to 13 | 0.4 |

*Wrong guess:* that `nice` would do. This kernel does not wake a thread on a core that runs a nice one, so that keeps its whole core while the others queue.

`SCHED_IDLE` is best, and unsafe in a JVM. On full cores such a thread gets a three-hundredth of one, and every other thread waits for it at a safepoint, or at a lock of RocksDB's.
It cannot be taken back either. We thought of giving a late flush up and repeating it on an ordinary thread, but the idle one must run to notice that.

## What was built

`BusyCores` is the last row, in plain Java. Its rests double from 1 to 8 ms while naps keep ending late. It rests for at most two seconds at a stretch, and for half of a lasting overload.

| Work | Where it rests | It stops giving way |
|---|---|---|
| A flush | After each millisecond, where it rested already when it was ahead | When it is 0.6 of a memtable late. Four may wait before commits do. |
| RocksDB's part of a merge | `MergePacer` cuts its rate to a thirty-second. Its buffer is now 128 KiB, or it would notice only after 100 ms. | Beyond 40 uncompacted files |
| The check of a merge | Between entries | The same |
| The tag summaries and the filter of keys | Between steps | While either is being built |

Sorting a memtable, adding its keys to the filter and RocksDB's own reading back do not rest. The scrubber has its own pace, and took 0.04 cores.

## Where a wait for a core is usual

On the aged log at full size, threads waited for a core about as long as they ran even before the crowd, and flushes took 0.77 cores on each node, merges 0.45 and the upkeep 0.22. By reading, the first version
then spends all its slack in the calm. So three quarters of it are now kept for a rush, which is when the last 32 naps ended twice as late as those of the last ten seconds (`WakeUpDelays`).
Only a unit test has shown that. **Whether a real crowd doubles those delays was not measured.** And a flush that needs 77% of one thread has little to give: it must catch up on several afterwards.

In that run six or seven cores were idle while threads waited. We did not find out why. Linux looks at fewer cores for a waking thread the busier they are, and at none from 85% on, and a core that is idle
only briefly takes no work from others. The kernel of our own virtual machine was also started with `sched_vcpu_pack=15`, which by its name packs threads onto fewer cores.

A profile of `history --aged --scale 0.1` showed no large part in the flush's 5.3 µs an append: postings 1.5, keys 1.2, the summaries' run 1.1, their cache 0.8, the filter 0.4 and the ingestion 0.3.

## A backlog

**A real crowd does not double those delays.** At full size the machine was full before it came, and flushes still took 0.50 to 0.58 cores in it. The crowd became a backlog of two or three seconds instead.

So a rush is now also when appends wait twice as long as usual (`RequestWaits`). The sample is that of the stages' times: on a follower until the leader's answer, and on the leader until the commit. The usual wait falls
within seconds and rises within tens of them, so that a slow start is forgotten and a rush is not taken for the rule. It also shows a backlog after an election, or from a slow disk.

With it, a rest may last three seconds, a flush may be a whole memtable late, and merges give way up to 68 files. The scrubber and the compression of segments rest too. The table above has the earlier limits.
No debt can grow without bound: nothing rests for over half of the time, or beyond those limits. The gain for buyers is not measured here.

## A flush that was always late

On five machines the index still took a core in the crowd. [`Rush`](paths/background-work/Rush.java) is one voter's index, which is told of waits of 45 ms in place of 18 for 2.5 s in every 13.
[`Trace`](paths/background-work/Trace.java) reads its threads' time. Both builds ran side by side on four cores, at a load average of about 200. Each row is one run with six or seven backlogs, without their first 100 ms.

| Appends a second | The flush's cores in the calm, before and after | In the backlogs, before | After | All of the index in the worst backlog, before and after |
|--:|--:|--:|--:|--:|
| 24,000 | 0.20, 0.20 | 0.006 | 0.003 | 0.06, 0.04 |
| 70,000 | 0.36, 0.36 | 0.012 | 0.005 | 0.04, 0.03 |
| 140,000 | 0.43, 0.59 | **0.69** | **0.010** | **1.33, 0.06** |

So resting worked until a flush needed most of what its thread could get. The work is put off, not saved: a flush's time for an append rose by up to 4%, and the most unflushed events stayed at 4.3 to 4.4 million.
Merges of tables ran only at 24,000, where they fell from 0.14 cores to 0.01 in both builds. The changes were measured together. Each one's own gain is from a test on a simulated clock:

| Cause | Change | Its own gain |
|---|---|---|
| The nap that probes the cores queues for one, after each millisecond. That made a flush later until it had no slack, and only then did the naps stop. | Outside a rush, a flush that is 0.15 memtables late takes no naps. | A flush that needs 70% of a thread stays under 0.2 memtables late. It passed that in its first memtable. |
| A late flush ran on helpers, which never rested. | All of its threads rest together, up to 1.5 memtables late. Commits wait at 3. Helpers now join at 0.5 memtables, not 1. The first sort waits for a rush to end, and the filter's keys rest too. | Over 2 s of rest, where there was none |
| The signal flickered. In `history --aged --scale 0.06` it was never on for over 0.3 s. | It averages 64 samples, not 32, and ends at two thirds of the wait at which it begins. Nine tenths of the time for rests are kept for a rush. | Work in 2.4 s of an eased backlog fell from 847 ms to under 5. |
| A slowed merge kept a thirty-second of a cap that may have been raised 32 times. | It keeps at most 1 MiB a second. | Up to 8 times fewer bytes |

A sort that has begun, the reading of tails, the ingestion and a step of a sweep still do not rest. Nothing rests for over half of a lasting backlog.
Offered 180,000 a second, which those cores did not carry, and told of a backlog from 30 s on, 16.2 million appends took 110 s before and 104 s after. One call to add a batch took over 0.5 s in each: 553 and 513 ms. **The gain for buyers was not measured.**

## A lasting overload

`onsale --scale 0.15 --rate 60000` with 96 MiB for the index, on five cores that carry about half of that, once, before the reserve for a rush. The backlog lasted for 110 s. The longest gap between
commits was 138 ms, there was no election, and the audit passed. Flushes and merges got 0.3 cores on each node. The load's own process ran short of heap, so the rates say nothing.

**What it gains for the buyers of a real on-sale was not measured here.** Single crowds on five cores gave a worst p99 of 29 ms with it, 432 with it and a log of the compiler, and 84 without it.
