# A long log

## The problem

`bench history` should be at most 1.5 times slower on 100 million events than on 1 million. It was 1.57 on an early build, 2.8 to
12 on a later one, and once 443. Direct reads were the suspect, wrongly.

The runs are on machines of 8 cores at **scale 0.15** (18,000 appends a second), with one voter, since a disk held only
one copy. The node had 2 GiB, page cache included, for 13 GiB of files. The disks were virtual and fast, so a cold read may
have come from their host's memory.

The profile showed the four read threads full, and so any small change tipped the queue over. A fan who buys now and then has
a piece of their tail in every sorted run, and a look-up joins them all. That made 200 µs of processor time for a purchase,
and about 100 MB/s of small reads from the disk.

## Options

| Option | Verdict |
|---|---|
| 32 read threads | Tried: p99 876 ms. The cores were then full, and subscribers and commits suffered too. |
| A cache of each tag's counts | Helps the second look-up. In an on-sale most fans come once. |
| Smaller blocks, so that flushes seal sooner | Not built: eight times the reads in every flush |
| A second, small key for each tag | Not built: twice the entries in every flush |
| Merge the whole index when idle | Not built: rewrites everything, and still leaves a kilobyte a fan to cache |
| **Sweep: read the tails in order, and seal all but the end of each** | 35 MB/s from the disk, and half the processor time |

**The sweep** (`Sweeper`) runs on the flusher's thread when that has nothing to do, for at most a quarter of the time, and begins again when
the log has grown by a sixteenth. What it leaves under a tag is one value of about 30 bytes, at which a look-up stops. It
changes no format, and the hand-over simulation sweeps too, with failures. The price: 3.5 more bytes an event until compaction drops
the old pieces, and a seek for the rest when someone reads a swept tag's whole history.

**Threads that wait for the disk get stand-ins** (`StandIns`), so a cold look-up delays only its own call. How long a task has
run cannot tell a slow disk from a busy core, so the pool asks Linux for its threads' states, and only while work is waiting.
Elsewhere it keeps its size.

## Figures

The past is written at full speed, and then given the time to finish its sweep, about 35 s.

| 1 million → 100 million events | Median ms | p99 ms | Slowdown | Ready after a kill |
|---|---|---|---|---|
| On three machines | 3.7 → 4.0 | 9.7 → 11.5 | **1.19** | 1.4 s |
| | 4.6 → 4.8 | 13.8 → 17.0 | **1.23** | 1.5 s |
| The third shared a busy host | 7.7 → 8.0 | 33.6 → 50.5 | just over 1.50 | 2.0 s |
| The same, on a slightly earlier build | 3.4 → 11 | 20 → 67 | 3.3 | 2.6 s |
| The same, on a later build | 6.4 → 6.3 | 30 → 32 | **1.06** | 2.1 s |
| Not swept beforehand: the node does it under load | 5.3 → 7.6 | 21 → 39 | 1.9 | 1.7 s |
| Three voters, scale 0.06, 45 million events, 1.5 GiB each | 3.6 → 4.2 | 10 → 18 | 1.8 | 4.9 s |
| The same, while the host starved the machine: even at 200 appends a second, the driver ran 8 ms late | 2.9 → 21 | 6.6 → 108 | 16 | 8.8 s |
| That run again, with the same seed and log | 2.9 → 2.7 | 6.7 → 5.6 | **0.84** | 2.9 s |

**So the target is met where cores are to spare, and missed where they are not.** The long log still costs more processor time,
mostly for reading each seat's latest event from the disk. The index took 21 to 25 bytes an event.

Three more runs gave 0.65, 1.09 and 0.59, and do not count. The short log came first, and met the crowd with the driver's code
not yet compiled. The benchmark now rehearses.

### At higher rates

One run each, of 1 and 100 million events, on builds between `a2e59f7` and `0b24bc1`.

| | Median ms | p99 ms | Slowdown | Ready after a kill | No answer |
|---|---|---|---|---|---|
| One voter, 8 cores, scale 0.15, 2 GiB | 3.6 → 3.8 | 9.8 → 9.5 | 0.97 | 1.2 s | 0 |
| The same at scale 0.3, 3 GiB | 5.3 → 7.9 | 27 → 59 | 2.2 | 2.0 s | 2,350 |
| Three voters, scale 0.35, 4 GiB each, on 32 cores of a busy host | 19 → 18 | 55 → 69 | 1.24 | 7.9 and 15 s | 0 |

**The calls that are shed have nothing to do with the log's length.** All 2,350 came after the sole voter was killed, on the short log: it returned
with a cold JVM to a backlog, calls waited 7 s, and the clients refused the excess. An earlier run's 952 were probably the same. `unansweredAfterKill` now tells them apart.

The three voters restarted [at idle priority](catching-up.md#on-one-machine), which has since been taken out; [performance](../docs/performance.md) has a later run.
The full rate was tried twice with three voters. One host took a third of the cores, and the run was ended. On a quiet one, the
p99 on a million events was 21 to 71 ms in the seconds sampled. But after the leader's kill the other two could not carry the load within 4 GiB each, the killed node
reported writes that did not return and never became ready, and the run failed before its long log. Without that priority, on `42792f3`, the same million events passed their audit: the node was ready
after 24 s, while the other two fell behind the load and clients refused 11,941 calls. So it was most likely the priority, on top of full cores.

## Reading in order goes round the page cache

A new read view, a voter that catches up, a backup and the scrubber all read terabytes once. Through the page cache, that pushes out
the index blocks and recent events that purchases need. A scrubber that reads the cache does not even check the disk.

| Way | Verdict |
|---|---|
| Tell the kernel to drop pages after use | Needs a native call with a file descriptor, which Java's channels hide, and drops pages that others use |
| A cursor for each such reader | JRaft and paged reads ask for one entry at a time, and have nowhere to keep one |
| **Notice that a read follows the one before, and go on with direct I/O** (`Trails`) | No caller changes. A lone read costs what it did. |

Reading every batch of a cold log of 14.5 GB on one thread, checksums included, on two like machines:

| | MB/s | Left in the page cache |
|---|---|---|
| Through the cache | 291 | 14,545 MB |
| **Round it** | 1,385 | 55 MB |

These machines are slow to touch fresh memory, which widens the gap in speed. `dd` read a file just written at 4,100 MB/s.

Through the API, on an idle node with nothing cached, one client read 7 GB of full-size events at 330 to 420 MB/s, two at 840
and four, each with a range, at 1,280. That disk gave one thread 1,430. A pass after the first left 115 to 190 MB more in the page cache. Under the
on-sale, purchases' p99 during such a read was little worse on the long log than on the short one (10 to 72 against 18 to 51 ms in six runs; over 100 in the other three).
The index's scrubber goes round the cache as well.

The first version leaked native memory; see [bugs](bugs.md). A test that watched the address space could not tell that
from the allocator's own growth, and was dropped. `bench history --cgroup` does catch it.

Where a file system has no direct I/O, the same code reads through the cache. The fault runs' file systems do so too, so
`ReadingInOrderTest` covers the direct way on a real disk.

## What a start reads

The last segment, the entries after the checkpoint, and the index's last unflushed parts. JRaft is shown the checkpoint as a
snapshot. The filter of all tags is refilled in the background. Only the listing of segments grows with the log: 94,000 of them, as many as 30 billion events fill, took 0.5 s from
a file system in memory. `ThirtyBillionTest` runs real nodes across position 7 × 2³², and found nothing.

With time-ordered keys ([random ones differ](thirty-billion.md#filters)), a new leader has no cache of its own to fill: every voter keeps the same index and answers its share of the decision reads.
With three voters, the p99 in the 10 s after the election, the old leader's restart included, was 20, 35 and 48 ms on the long log, and
22, 38 and 59 on the short one (304 and 18 in the starved run). A sole voter is another matter: it returns to a backlog with a cold JVM, on any log, and for some seconds calls wait or are refused.
