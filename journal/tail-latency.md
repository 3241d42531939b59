# The main job: from collapse to 120,000 a second, with a long tail

## The problem

[The first version](first-version.md) collapsed under the on-sale. The target is 120,000 appends a second with a p99 of 4 to
10 times bare replication, which is about 2 ms on this machine. The rate now just holds and **the tail is far off**;
[performance](../docs/performance.md) has the figures.

Unless it says otherwise, each figure below is a single run, often on a machine that had other work. They chose the next step.
They are too noisy to credit a single change with a number.

## What we tried, in order

| Step | How we knew | Result | Kept |
|---|---|---|---|
| A subscriber reads ahead by bytes and takes all that has arrived | Lags of 6 s with deliveries of two or three events: it took one message for each turn of a busy loop | Those lags went | yes |
| A concurrent collector | 20,000/s on 8 quiet cores, bystanders' p99: G1 37.6 ms, ZGC 22.6, generational Shenandoah 13.3 | | Shenandoah, else ZGC |
| Touch the heap at start, and fix its size | The first touch of memory took 2 s a gigabyte in these virtual machines, and 0.05 s the second time | Fewer stalls while the heap fills | yes |
| Write and read events without generated objects (`protocol.direct`) | Protobuf objects were about a fifth of the clients' time and most of a subscription's | Not measured alone | yes |
| Batches at most every 1 ms, not 0.25 | Replication's own threads cost 1.7 cores at any load | | yes |
| No uncommon traps | A guess, not confirmed: the crowd's first buyers run branches that the compiler had left out | p99 before the crowd 17 to 44 ms, against 24 to 129; no change during it | yes, on weak evidence |
| Event loops that nap and poll instead of being woken ([code](paths/napping-event-loops/Napping.java)) | Waking threads was the top frame in every process | 60,000/s: 16.5 cores with naps of 0.25 ms, 15.6 with 0.9 ms and a worse tail, 15.7 with none | **no** |
| Shorter queues; the indexer no longer serves waiting readers; a read is sent elsewhere only if overtaken | Under overload the client doubled its own reads, and a lagging indexer got more work the more it lagged | Collapse became rarer, not impossible | yes |
| Pages of 2 MiB, not 512 KiB | Whole-log subscribers fell behind by half a second each second: one page for each turn of the event loop | Lag before the crowd from 2 to 4 s to 0.1 s | yes |
| Index parts of 128 MiB, not 48; fewer threads; deliveries every 10 ms | A decision's read cost more as the run went on, 70 µs after 50 s, mostly in the filters of RocksDB's files | Followers' read threads 2.4 cores to 1.0 | yes |

## Wrong guesses

- **The serial step.** It uses half a core at 120,000 a second. That is 4 µs an append, not the 1 µs of the spike, because
  every string it touches was last in another core's cache. It is the next limit, at about 220,000.
- **A lagging index.** The collapse looked like one. Status showed the index within 60 ms of the log while the queues grew. In the
  collapse itself status did not answer in time, so a lag there is not ruled out.
- **More threads.** With 16 readers and 8 event loops a node, threads waited for a core twice as long as they ran while a fifth
  of the cores sat idle. With fewer, the same machine did more.
- **That a client should shed its excess early.** It cures the recovery from [overload](overload.md), but at the edge of
  capacity it refused 650,000 buyers who had 29 s left. It is now an option.

## Where the bottleneck is

Processor time, spread thin. The job takes 23 of the machine's 32 hardware threads, and confined to 20 of them it committed
110,000 a second, so little real room is left. Threads wait for a core about as long as they run, and a purchase passes
through some twenty of them. The crowd then adds 50,000 decisions in one second.

| Share of each process | Driver (7.7 cores) | Leader (7.1) | Followers (4.3 each) |
|---|---|---|---|
| The index and RocksDB | | 23% | 34 to 39% |
| The kernel's network code | 26% | 11% | 11% |
| gRPC and Netty | 16% | 7% | 7% |
| Encoding and decoding | 10% | 9% | 5 to 9% |
| Collector and compiler | 2% | 10% | 4 to 5% |

That profile is from before the last step. Next, in order of promise: a cache of each active tag's counts and newest event,
which spares most look-ups in RocksDB; answering such reads on the event loop; delivering an event's stored bytes without
decoding them; and hashing tags before the serial step.
