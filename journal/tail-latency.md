# The main job: from collapse to a short tail

## The problem

[The first version](first-version.md) collapsed under the on-sale. The target is 120,000 appends a second with a p99 of 4 to
10 times bare replication, which is about 2 ms on this machine. The rate holds. The tail went from seconds to tens of
milliseconds, which is **still above the target**; [performance](../docs/performance.md) has the figures.

Unless it says otherwise, each figure below is a single run, often on a machine that had other work. They chose the next step.
They are too noisy to credit a single change with a number. [Gains](gains.md) times ten of them against their parents, on a smaller machine.

## First, the collapse

| Step | How we knew | Result | Kept |
|---|---|---|---|
| A subscriber reads ahead by bytes and takes all that has arrived | Lags of 6 s with deliveries of two or three events: it took one message for each turn of a busy loop | Those lags went | yes |
| A concurrent collector | 20,000/s on 8 quiet cores, bystanders' p99: G1 37.6 ms, ZGC 22.6, generational Shenandoah 13.3 | | Shenandoah, else ZGC |
| Touch the heap at start, and fix its size | The first touch of memory took 2 s a gigabyte in these virtual machines, and 0.05 s the second time | Fewer stalls while the heap fills | yes |
| Write and read events without generated objects (`protocol.direct`) | Protobuf objects were about a fifth of the clients' time and most of a subscription's | Not measured alone | yes |
| Batches at most every 1 ms, not 0.25 | Replication's own threads cost 1.7 cores at any load | | yes |
| No uncommon traps | A guess, not confirmed: the crowd's first buyers run branches that the compiler had left out | p99 before the crowd 17 to 44 ms, against 24 to 129; no change during it | at first; see below |
| Event loops that nap and poll instead of being woken | Waking threads was the top frame in every process | 60,000/s: 16.5 cores with naps of 0.25 ms, 15.6 with 0.9 ms and a worse tail, 15.7 with none | not then; see below |
| Shorter queues; the indexer no longer serves waiting readers; a read is sent elsewhere only if overtaken | Under overload the client doubled its own reads, and a lagging indexer got more work the more it lagged | Collapse became rarer, not impossible | yes |
| Pages of 2 MiB, not 512 KiB | Whole-log subscribers fell behind by half a second each second: one page for each turn of the event loop | Lag before the crowd from 2 to 4 s to 0.1 s | yes |
| Index parts of 128 MiB, not 48; fewer threads; deliveries every 10 ms | A decision's read cost more as the run went on, 70 µs after 50 s, mostly in the filters of RocksDB's files | Followers' read threads 2.4 cores to 1.0 | yes |

That build carried 120,000 a second with a p99 of 0.3 to 1.8 s, which rose as the run went on.

## Then, the tail

The runs of this section were stopped before their audit. Two measurements explained more than any profile had.

**A cache miss costs 150 to 270 ns here,** and a cache line takes 70 to 260 ns from one core to another. So code costs what
it touches. A string's length was among the serial step's dearest calls, and building one read took 0.5 µs in a hot loop and 1.3 µs
just after a sleep.

**Busy threads shared one core while others were idle.** Cheaper code had not lowered the tail, so we recorded every context switch
for 2 s (`perf record --switch-events -a`). Three event loops sat on one core for 200 ms, each running for 4 ms in 20, while 7
of 24 cores were idle. A thread that falls behind never sleeps, so it is never placed again, and the balancer is slow.

| Against that, at 90,000 or 100,000 a second on 24 cores | Buyers' p99 in sampled seconds (ms) | |
|---|---|---|
| Nothing | 120 to 230 | |
| Each process on cores of its own | 58 to 250 | The loops of one process still shared. |
| Short time slices for the loops, `nice` for the rest | 32 to 160 | |
| Each loop pinned to a core | 8 to 88 | Good, but the crowd got worse (390), since a pinned loop cannot borrow. It needs native calls and a plan for each machine. |
| The shortest nap after every 0.3 to 1 ms of work | 28 to 130 | |
| The same with the other changes below | 22 to 44 | |
| **That, and a busy loop naps and polls instead of waiting** (`NappingIo`) | 12 to 27 | A timer does not pull a thread to its waker's core. |

We had tried napping before and thrown it away, because it saves no processor time. It still saves none. We had judged it by the wrong figure.

| Step | How we knew | Result (5 ms samples in 10 s) |
|---|---|---|
| Events go from the log's bytes to the wire undecoded (`EventPack`), and small deliveries leave from the hub's thread | Decoding, measuring and encoding again were half of a subscription's cost | A follower's subscriptions: 1,750 at 120,000 a second, to about 500 at 100,000 |
| Ordinary requests are read straight into the model (`PlainRequest`); anything odd is left to the generated parser | | The leader's decoding: 730 to 385 |
| [Names are hashed before the serial step](commit-path.md#the-window-looks-at-no-string) | | The commit thread: 1,235 to 700 |
| [Stubs](index-stubs.md): each active tag's counts stay in memory | The drift. After two minutes 55% of a read was in RocksDB, and rising | A follower's reads: 3,800 and rising, to 1,850 and level |
| The index is flushed on one thread | Each spike of the tail fell on a flush, when three nodes each started four threads | |
| Batches every 2 ms under load; a follower asks the leader for its head at most every 2 ms | Replication woke its threads 20,000 times a second | Roughly a third of a core a follower; not measured alone |
| The read pool's lock is spun for, and its threads wake each other | At 220,000 purchases a second the p99 was 2.8 s, with no thread busy: event loops slept on that lock | p99 10 to 37 ms |
| Uncommon traps again, three compiler threads, and a small hot show in the warm-up | Without traps the same code ran at half the speed in a hot loop. With them, the crowd set six cores compiling at once | No clear difference in calm seconds. With no small hot show first, the crowd's p99 is 220 to 470 ms and not 40 to 90. |
| [The client's own transport](client-cost.md), and [paced crowds](hot-show.md) | | |

No gain: ZGC (the same), G1 and the parallel collector (a somewhat shorter tail, but the driver ran 5 to 10 ms late; one run each), io_uring in the client.

## Many settings in one run

Two runs of one build differ by more than most changes are worth. So a throwaway build read its settings from a file, and every 3 s we drew
each one anew at random. The logarithm of each second's p99 was then fitted to the settings and to a slow trend, with the worst 6% clipped. Six
full-size runs on a machine of their own gave 258 samples. They were stopped before their audit.

| Setting | Buyers' p99 | Subscribers' | |
|---|--:|--:|---|
| The nodes' loops look every 1.2 or 2 ms, not 0.7 | −2%, 0% | −4%, −6% | Each figure is ±3. |
| The clients' loops likewise | −1%, −7% | −2%, −9% | No gain in the two quietest runs |
| Batches every 3 ms, not 2 | −2% | −1% | |
| Fresh heads asked for every 1 ms, not 2 | +3% | +2% | |
| Deliveries every 8 ms, not 4 | −5% | +11% | |
| The pools look for disk waits every 20 ms, not 2 | −1% | −2% | |
| **Flushes, merges, scrubbing and compiling at idle priority** | **−14%** | −6% | |

So the timers are not where the tail is, and background work is. On a machine that was also compiling other things, longer timers
had gained 20 to 28%, and we nearly adopted them on that evidence.

Idle priority was not adopted. A starved thread holds up the JVM's safepoints, and only a privileged process can take its priority back. In one
such run on a starved host, nothing committed for 5 s, most likely for want of a flush. A second experiment, at a quarter of the size, took
it apart (236 samples, each ±7): idle priority gained 12% for the flush and nothing measurable for the others, and
[spreading the flush out](overload.md) gained 13% with no priority at all. That was kept, as was [a pace for merges](index-compaction.md#its-pace).

Three of the six runs gave the driver 15 event loops instead of 10, alternately. The crowd's worst second then had a p99 of 86, 99 and 35 ms, against 178, 111 and 113.
The benchmark now has 16. That is a gain of the driver and not of the store: real application servers would each have cores of their own.

## Wrong guesses

- **The serial step.** It has never been the limit. It now takes 1.5 to 3 µs an append, a third of that for SHA-256.
- **A lagging index.** The collapse looked like one. Status showed the index within 60 ms of the log while the queues grew.
- **More threads.** With 16 readers and 8 event loops a node, threads waited for a core twice as long as they ran.
- **That less work means less processor time.** Whatever we saved, the threads spent on waking more often for smaller batches. The
  same build used 19 cores at 80,000 a second and 21 at 120,000. Savings showed as room for the crowd, not as idle cores.
- **That a client should shed its excess early.** At the edge of capacity it refused 650,000 buyers who had 29 s left. See [overload](overload.md).

## Where the bottleneck is

Messages. Each of 400 clients sends 450 calls a second, too few to share a write, so nearly every call and every answer is a
system call on a socket whose state is in another core's cache. On the leader the kernel takes 40% of the event loops' time,
gRPC and Netty 30%, and everything of ours the rest. In the clients the kernel alone takes 21 µs an append. With 32 clients the same
machine commits more than twice as much (`spread`).

So the machine is two thirds full before the crowd comes, and the tail follows how full it is: six more busy threads double the p99. What is left
to try: letting a client's calls wait a millisecond for company, a leaner HTTP/2 server (at most 2 µs a message), and
`latest` answered with the event's type alone, which would spare two reads of the log for most seats.
