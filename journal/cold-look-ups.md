# Cold look-ups in batches

## The problem

On [the aged model](aged-model.md) three voters on one machine committed 45,000 to 68,000 of 120,000 appends a second. Their `resolve` pools had grown to 190 threads each, and took
5.7 cores for 50,000 reads a second: 114 µs a read. Each cold look-up woke a thread, which queued for a read slot, was woken again, and slept once more for the disk.

Every second append is a hold, whose fan is new to its front nine times in ten. So the floor is about 0.45 reads an append unless the fans are in memory. The crowd adds 50,000 reads in one second.

## Ways to read

[`reads.c`](paths/cold-look-ups/reads.c) reads random pages of a cold file. These are the ranges over five idle virtual machines of 8 cores, one second each.

| | Reads a second | µs of processor time each |
|---|--:|--:|
| One thread | 14,000 to 17,000 | 32 to 39 |
| 16 threads | 52,000 to 63,000 | 32 to 37 |
| **One thread announces 32 pages with `posix_fadvise`, and then reads them** | 69,000 to 87,000 | 8 to 10 |
| One thread, Linux's AIO with `O_DIRECT`, 32 at a time | 84,000 to 99,000 | 3.5 to 4.1 |

Most of a read's cost is the thread's sleep. AIO would save another 3 µs an append, but it goes round the page cache, which on a log of middle size holds the whole directory. `io_uring` is blocked in the usual containers, and was not run.
A hint also leaves one way of reading, with its checksums and its handling of damage. `RWF_NOWAIT` as the hint cost the same on a busy machine. There, batches of four gained nothing: 20 µs, against 12 with sixteen.

## The steps

| Step | Why | Its own gain |
|---|---|---|
| A look-up that may not read names the page that it lacks. One thread prefetches 16 such pages, finishes the batch before, and tries those requests again from memory. | Above | About 30 µs a read on that thread, the second try included. On one machine it is measured together with the next step. |
| Up to three such threads. A further one gets work only when a batch is waiting. | One was busy for 0.56 to 0.67 of a core, besides its waits. Where the host took cores away it fell behind, and after 250 ms its appends went to the leader, which read up to 18,000 pages a second for them. | This and the next two were measured together, below. The leader's reads fell from 6,800 a second to 950. |
| A flush asks a term's summary before it reads the tail, and skips one that must be short. | Sealing was a third of the flusher's time. | 1.3 µs an append on a follower before, and 0.5 after; one profile each |
| If one block is all that a summary lacks, its load completes the summary. | The second try searched every run again, for 7 µs. | **Not shown.** Searches were 23% of those threads' time before, and 15% after, in profiles of different loads. |

Tried on paper only:

- **Not reading the fan of a buyer whose code is used up** would spare four fifths of the crowd's reads. But limits are judged in order, and the fan's comes first, so the answer could name another limit.
- **One read for a decision and its append** was there already: a decision reads seats, and only the append asks for the fan. A tag that never existed reads nothing either, where the filters have room.

## A question for separate machines

Three voters on one machine got about 50,000 reads a second from its one disk, and 120,000 appends need 70,000 or more. No run on one machine can say whether the rate
is carried with a disk for each voter. Five voters of 8 cores, the size that the target names, and four machines for the load can.

**It is carried.** Each machine ran `kestrel bench history --aged --nodes 5 --hosts … --host N --seed …`, on the usual model. They were virtual, with AMD EPYC cores, 32 GiB and about 1 ms between them, through tunnels that use their cores.
Run 1 had the first step, and the others all four. Each passed its audit, and bold is a miss.

| | Target | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|--:|
| Committed a second | 120,000 | 121,442 | 121,420 | 121,406 |
| Disk reads an append | 1 | 0.66 | 0.63 | 0.63 |
| `coldP99Ms` | 250 | **606** | 92 | 92 |
| Bystanders' p99 after that, ms | | 885 | 84 | 104 |
| The same on an empty log | | 70 | 80 | 84 |
| `slowdown` | 1.5 | **12.7** | 1.05 | 1.24 |
| `worstP99Ms` | 50 | **2,697** | **247** | **152** |
| `votesSeconds` | 5 | 1.6 | 1.4 | 1.5 |
| Calls with no answer, all after the leader's kill | 0 | **213,014** | **71,639** | **20,616** |
| Cores of the leader's process, and of a follower's | | 3.4; 3.5 to 4.1 | 2.9; 3.5 to 4.0 | 3.0; 3.6 to 3.8 |
| A follower's reads a second | | 13,000 to 20,000 | 12,000 to 22,000 | 13,000 to 23,000 |
| Cores that the host took from the worst-off voter | | 1.6 | 0.6 | 0.7 |

- The host took more in run 1, and a profiler ran in its first 8 cold seconds, so not all of the difference is the steps'. In run 3 a profiler ran after the kill.
- These machines miss 50 ms on an empty log too. We suspect their hosts, and did not prove it.
- **After the kill the cores are the limit.** Three fronts are left for all clients. Two of them had 6.7 of their 8 cores busy, of which the node took 4.5 to 5 and the benchmark's sweeps of the page cache 0.5. Their disks still answered in 0.1 to 0.3 ms.

A follower's 33 µs an append in run 1 were: event loops 10.4, cold look-ups 4.7, flushes 4.0, compaction 3.1, memtables 1.8, applying 1.6, merging summaries 1.2, and the rest under 1 each.
