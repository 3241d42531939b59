# Every voter a front

**The problem.** An append costs about 200 µs, and no one part of that is large. The leader resolves every append, so more machines add nothing. A prototype in
which each voter resolves its own clients' appends, and sends them to the leader in bundles, took 40 µs. [The baseline](baseline.md) has the figures to beat.

## Step 1: subscriptions leave the leader

A new client opens its subscriptions before any node has said that it leads, so a third of them landed on the leader, and stayed. One to the whole log costs it as
many bytes as a follower. The Java client now moves them at its next refresh of the members, within 15 s, if two followers serve well.

`onsale --profile --no-floor --seconds 20`, alternately with the parent, on a quiet machine of 32 cores. Every run passed its audit.

| For each append, in three runs | Parent | `eb46ef94` |
|---|---|---|
| Bytes from the leader to clients | 1,885; 1,322; 650 | 30; 30; 31 |
| The leader's µs | 70.8; 70.0; 65.7 | 65.7; 64.0; 65.5 |
| All µs | 215; 206; 209 | 213; 208; 212 |
| The worst p99, in ms | 934; 575; 104 | 273; 554; 192 |

Only the bytes are a clear gain, and the followers now send them. That matters where the leader's network is the limit, as it was on separate machines. The parent's
two slow runs had the busiest host, so the tails show nothing.

Moving them at once when a leader is elected was not tried: 130 subscriptions would reconnect in the worst second. The Python and TypeScript clients are unchanged.

## Step 2: flat appends, fronts and bundles

[Architecture](../docs/architecture.md#an-append) has the result. These choices were weighed by argument, except where a figure is given.

| Question | Chosen | Not chosen |
|---|---|---|
| What is flat? | The request's own protobuf bytes, and one `int[]`. Any query fits, so there is one window. A clause becomes objects only if its tag's hash is in the window. | The prototype's records of 32 bytes: queries of several tags would need a second path. |
| Who hashes? | The leader lays the bytes out again, on the peer's thread, for about 0.6 µs. It then trusts no offset from the network, and the seed never leaves a process. | A shared secret seed, and the layout in the bundle |
| How are the rules named? | By W's hash alone. The epoch remembers the rules and the closed keys at 4,096 heads. | A version of the rules |
| Findings that the window has outrun | The leader advances them, which asks only about what is newer than W. | Sending them back. The front is the one that lags, so it could not advance them either. |
| Doomed appends | They go to the leader like all others. That deleted the follower's own check, and the contests that rode on fresh heads. | Answering them on the follower, after a fresh read |
| Verdicts | The reply to the bundle has all that are ready, and a ticket for the rest. | One reply: a loser in line would hold up its bundle. A stream for each link: one lost reply would put every bundle in doubt. |
| The memory account | Still one charge and one future for each request. A client's message holds 1.3 calls, so one for each message would save little, and tokens keep their shares on the leader. | Credits for each link |

**This step's own gain was not isolated.** It landed together with compressed batches, minutes after the clients had begun to spread their appends. That build, which
forwarded them one by one, was overloaded at 100,000 a second. The rows that it should move are below.

### It collapsed at first

The first full run fell to 107,000 a second, and left 229,000 calls unanswered. So that fronts could lag, the window kept a million names, in 64 slices, and a look-up
visits each slice since W. Once a queue had formed, findings were old, the serial step took 7.7 µs, and the queue stayed. Eight slices ended that, together with letting a
queue of under 50 ms skip the fair pool. The next run carried the rate with a serial step of 4.4 µs. The two were not measured apart.

## Where the time goes

`onsale --profile --no-floor --seconds 20` on `b8bd92b0`, once, with other work on a few cores. The baseline's profiled run was overloaded, and so shared more packets. µs an append, in all processes:

| | [Baseline](baseline.md) | Now | The prototype, a minute later |
|---|--:|--:|--:|
| Clients' sockets, Netty, wake-ups | 67.1 | 66.8 | 37 in the kernel, its log included |
| Index: memtable, flush | 33.3 | 18.7 | |
| Bookkeeping, admission, bundles | 23.0 | 21.6 | |
| Resolve, reads | 19.1 | 16.0 | |
| Replication, log, peers' sockets | 19.5 | 12.7 | |
| Decode, validate, encode | 15.9 | 7.5 | |
| Subscriptions | 11.9 | 10.0 | |
| Sequence, hash, compress | 5.9 | 9.3 | |
| Scrub | 8.3 | 1.0 | |
| The load itself | 8.8 | 10.0 | |
| GC, JIT, unmatched | 9.9 | 7.5 | |
| **All; the leader** | **223; 73** | **181; 49** | **52; 11.5** |

**Our wrong guess was that fewer steps would halve the cost.** The largest row did not move. A server calls every 2 ms, so nearly each call is a packet each way, and
[a bare echo server](ticks.md) takes 14 µs for one here. The other rows look like waits for memory: single loads from tables of hashes stand out in every
profile. The same code takes 79 µs for a purchase in `spread`, where 32 connections share their packets and nobody subscribes.

## Step 3: a commit's stages

[Timers](paths/fronts/stage-timers.patch) on the leader, in one quiet run at the full rate, gave these means in ms: 1.2 to gather, 1.2 to compress, 1.9 to replicate and apply, and 0.75 to give
the verdicts. A bundle's round trip took 5.7, and a bystander's median was 8.8.

| Tried | Result |
|---|---|
| Judging appends while the batch gathers | Kept. Judging 240 took 1 ms after the batch was due, by the profile. Not timed by itself. |
| Compressing each batch on four threads | 1.1 to 1.3 ms, where the profile gives one thread 0.95. On busier cores it took 2 to 7. Kept only from 320 KB on. |
| [Prefetching](paths/fronts/prefetch.patch) the next 32 appends | `spread --rate 360000`, alternately: 290, 316 and 340 thousand committed without, and 310, 332 and 330 with it. Dropped. |
| Scheduler slices of 0.3 ms for the commit's threads | Switched every 4 s in one run on busier cores: a bundle's round trip rose from 10.9 to 13.3 ms. Dropped. |
| A lower priority for flushes, the collector and the compiler | The same run: 10.9 to 9.0 ms. Not built, since a starved flush or collector needs thought. |
| 10 or 12 loops in the driver, not 16 | 3 to 7 µs less, but the crowd's p99 was 330 to 1,045 ms, not 69. One run each, on busier cores. |

## Step 4: a sold-out line

Rounds of a [line](turns.md) now grow 2, 8, 128, all, and leave at 20,000 a second. In `storm-plain --moving` a "no" had a median of 146 ms, against 436. Its p99 stayed at 1.3 s. One run each.

## What it missed

- The targets of `onsale`, `spread`, `storm` and `storm-plain`: see [performance](../docs/performance.md).
- The path was to shrink. Client, gateway, commit, admission and bundles have about 24,000 lines and 91 named time constants. By the same count `f102b2f5` had 22,045 and 89, and `2f8ca06c` 20,847 and 85.
- `bench interfaces` has not run since.
