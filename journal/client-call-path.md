# Fewer steps for a call in the Java client

**The problem.** In [the baseline](baseline.md) the client library took 52 µs for each append of the on-sale. The aim was 18. **It is missed.**

## The limit

A client of the on-sale makes 450 calls a second, so few share a message: an append takes 1.1 to 1.2 packets out, and a few more in. On this virtual machine a send on loopback takes
about 9 µs and a receive 4. That is 17 µs in the kernel, which is the whole aim, unless calls wait for each other. A busy loop's nap costs about 12 µs more each time.
Outside the kernel no method takes over 1 µs. The time falls on the first use of each object after a wait, so it seems to be cache misses.

## What changed

| Before | Now |
|---|---|
| A hash set of deadlines in each client | One list for a loop. A call is only added, and a sweep drops it. |
| A hash map and a queue of attempts | One array, indexed by the id |
| Up to five futures for a call | One for the caller, and none between a decision and its read or append |
| A timer for each call from another thread | One sweep for a loop |
| An inbox and a flush task for each client | One of each for a loop. The flush ends the turn. |
| Every client ticked every 10 ms | Every 50 ms, unless it has something to try again |
| A pooled buffer and Netty's queue for each message | One buffer for a loop, given straight to the socket if there is no TLS and no queue |
| The limit on calls began at 8 | 64 |

**The limiter never cost 5 µs.** The profile's row covers its whole package. In a run at a quarter of the size, two thirds of the row was the hash set of deadlines, a quarter
the fair queue, and under a tenth the limit. The baseline's run was overloaded, which makes the first two dearer.

`onsale --nodes 1 --scale 0.0625 --profile`, one loop, alternately on 3 cores against the same node. The new client also has [shorter ticks](ticks.md). The changes were measured only together,
but each falls mostly in one row.

| µs an append | Old, three runs | `1d77373f`, two runs |
|---|---|---|
| Bookkeeping and `decide` | 10.7, 10.0, 8.6 | 8.8, 7.9 |
| HTTP/2, Netty | 8.8, 8.5, 8.9 | 7.0, 6.3 |
| Deadlines, queue and limit | 2.4, 1.9, 2.1 | 1.2, 1.1 |
| Encoding, which is unchanged | 6.4, 5.3, 5.7 | 5.6, 6.7 |
| Kernel sockets | 16.5, 15.6, 15.2 | 16.3, 15.9 |
| Bytes allocated, with the load's | 4,405, 4,499, 4,428 | 4,122, 4,137 |

Of those bytes about 1,400 are the benchmark's and the ticket example's, 900 the subscribers', and 500 the events that a hold reads.

One run at full size, with 16 loops on a machine that was not quite quiet, still had **52 µs,** and 3,428 bytes. The first four rows had fallen from 26 to 19. But subscribers now unpack blocks,
which took their row from 1.8 to 7.2, and naps had risen from 4.8 to 6.8.

Without subscriptions, scans and facts, the client grew from 7,186 lines to 7,658, where it was meant to shrink. Its named time constants fell from 36 to 32.

## Tried, and not kept

One run each at `--nodes 1 --scale 0.25` on 8 cores of a busy machine, whose speed drifted by a quarter.

| | Library, µs | Of that, sockets | Packets out; in | p50, ms | Worst p99 |
|---|--:|--:|---|--:|--:|
| Four loops, the benchmark's default | 59.7 | 21.0 | 1.18; 1.34 | 7.1 | 33 |
| Two loops | 45.5 | 17.1 | 1.18; 1.44 | 6.1 | 28 |
| Two; an append waits up to 2 ms for company while an answer is owed | 49.4 | 16.9 | 0.92; 1.37 | 6.8 | 33 |
| Two; reads wait too | 54.5 | 15.7 | 0.70; 1.21 | 9.3 | 148 |
| Four loops and 1,000 clients in place of 100 | 69.7 | 25.0 | 1.48; 1.68 | 12.2 | 105 |

- **Fewer loops** are the largest gain that we saw. The benchmark's default is unchanged, since the crowd might fill them at full size. Six runs to find out were all cut off by too short a timeout.
- **Lingering** ([the patch](paths/lingering-calls/client.patch)) saves packets, but no gain in time showed above the noise, and the median already misses its target.
- **`-XX:+UseCondCardMark`.** Stores into old hash tables were dear, so we guessed at contention on the collector's card table. The old client took 53.0 µs with it and 53.3 without.

With 1,000 clients their refreshes, each of which fetches a node's whole status, took 2% of the driver's time and 3% of the node's. A brief status would save most of that.

## What went wrong

The first list of deadlines rested 250 ns for each task between sweeps. In an overloaded run at full size the sweeps took 7 µs an append, and the fair queue 5, which fed the overload.
A backlog is now swept seldom unless a deadline is due, the queue has no heap, and it forgets tags only when they have doubled. The overload was not repeated afterwards.
