# Why an append still costs what it does

The targets are 13 cores for 100,000 appends a second, from 19, and 8,000 bytes allocated for each, from 17,300. **Both are missed, and this work hardly moved either.**

All figures are from `onsale --scale 0.15 --profile` on five cores of a busy virtual machine, one run of each build. At that rate whatever is paid for each batch weighs seven times as much as
at the full one, and the compiler has not finished after a minute. So they show where to look, and are no result.

| µs an append, all processes | `183d7106` | `97193559`, with smaller heaps |
|---|--:|--:|
| Wake-ups, naps, polls | 48 | 51 |
| Clients' sockets in the kernel, and Netty | 31 | 29 |
| Replication, peers' sockets, the log | 43 | 45 |
| Calls, coding, admission, reads | 26 | 25 |
| Bundles, resolving, sequencing, compressing, hashing | 30 | 30 |
| The index | 17 | 19 |
| Subscriptions, most of it four clients unpacking the whole log | 12 | 10 |
| The compiler, the collector, the scrubber | 21 | 19 |
| The load's own code, and the rest | 11 | 10 |
| **All** | **240** | **237** |
| Bytes allocated | 20,356 | 20,415 |

## What changed

| Change | Its share in the profile before, which is all that it can gain |
|---|---|
| An event loop keeps the messages of all streams that a pass answers, not of one | 1.1% of the nodes' bytes, about 190 an append |
| A client finds an ancestor without a stream | 1% of the clients' bytes |
| A new run of tag summaries is checked against its fences only at each block's ends | About 1.5% of the nodes' time, in an overload with small memtables |

## What stands in the way

- **Time.** No method of ours has 2% of a process. A third is the kernel's, for each packet and wake-up, and only longer ticks shrink that: [they have been tried](ticks.md), and cost milliseconds.
- **Bytes.** The collector takes 1.5% of the time. About a third of all bytes are copies of the append itself: the front's message, the bundle, the leader's frame, its copy of each append, the batch,
  its packed form, and on each follower the entry and its plain blocks. The bundle, the frame and the leader's copy are 12%, and could go. The others are kept for reads or until a commit. The rest is flat.

## The first crowd and the compiler

`-Xlog:deoptimization=debug` in one run. In the crowd's first 1.5 s the leader threw away compiled code at five places in sequencing and confirming, and the followers at none of the append's path; the
cache's profiles hold. The load's process did so at 20 places, one after another: the example's promo code, the client's queue, its partial writes, and then Netty's partial reads. Each backlog takes
a new branch, and so deepens the next. That run's worst p99 was 432 ms, against 29 to 84 in three others.

So the first crowd's tail is largely the application server's JVM. Half of those places are Netty's and the JDK's, which a client cannot rehearse. Other flags for the load would be no gain of the store, and were not tried.
