# What a call costs in the client and the gateway, and where a crowd waits

**The problem.** On [the aged log](where-the-time-goes.md) the cores are full. The Java clients' loops took 5.7 of them and the gateways 4, and half of the crowd's wait was put down
to the clients' queues. The aim was half of that cost. **It is missed.** Only long ticks halve the gateway's, and they cost a purchase 10 to 25 ms, so they are used only under a backlog.

Unless they say otherwise, the figures are from five cores of a busy virtual machine, which three voters and the load shared. They show directions, and are no benchmark results.

## The limit

A client of the on-sale makes 450 calls a second, so an append takes 1.08 packets out and 1.30 in. These shares are from `onsale --scale 0.1`, with ticks of about 1 ms.

| Share of the threads' time, % | Clients and load | Gateway |
|---|--:|--:|
| `send` and `recv` | 19 | 34 |
| Naps and polls | 14 | 10 |
| Subscribers; of that, decompression | 21; 12 | 7 |
| The load's own code and the ticket example | About 14 | |
| Validating and encoding; decoding | 10 | 6 |
| Reads from the index | | 9 |
| The rest, in which nothing has 3% | 22 | 34 |

The first two rows can shrink only if calls wait for each other. The third and fourth are no calls. So a client whose calls cost nothing in Java would save a third, and such a gateway about half.
There is no gRPC library, no hop between threads and no generated protobuf on this path already.

## Where a buyer waits

Temporary clocks timed each decision from its offer to its start and its end, with keys as on the aged log (`--scale 0.24`). This is the worst quarter second of a first crowd.

| Median; p99, ms | Behind its crowd | For a place | In its read and its append |
|---|--:|--:|--:|
| The crowd | 0; 46 | 0; 75 | 92; 211 |
| Other fans' holds | | 0; 83 | 94; 233 |

*Wrong guess:* that the client's queues are a cause. Half of the buyers never stand in one, and they fill only once calls that are out take 100 ms. They hold what the cluster cannot take yet.

**On the aged log the crowd is 50,000 more appends.** Each decision there has its caller's key, so its "no" must close that key in the log, and [the refusal that costs one read](crowds.md#a-refusal-that-costs-one-read)
never applies. The crowd's second asks for about 175,000 appends, and that cluster cleared its backlog at 158,000. Reading the balance and then abandoning the key would spare the look-ups, but a repeat of
the decision would then learn no reason for its "no". That was not built.

Compiled code is no cause either. In a first crowd the nodes threw away two to five optimised methods each, none of them large, and the clients' loops took no more time than before it.

## What changed

| Change | Its own gain |
|---|---|
| [Ticks grow with a backlog](ticks.md#ticks-that-grow-with-a-backlog) | At 5 ms: 22% of the clients' time, 38% of the gateways' and 58% of the fronts' pools. **No gain in a crowd's p99 could be shown here.** |
| A round of deliveries waits until the loops have sent the last | At ticks of 5 ms, switched within one run: 7.6 to 4.9 µs an append in the hub and the subscribers' threads, and 20 to 18 in the gateway. Subscribers get up to 10 ms more lag meanwhile. |
| The gateway reads into one buffer for a loop, and writes straight to a socket that has no queue. Not with TLS. | 3% of the gateway's time, switched within one run, which is about the noise. Those frames had 6% in the profile. |
| Deadlines lie in pages, and a task leaves its slot when it ends | Not timed. At full size the sweeps had taken 0.9 cores of an overloaded load, and 0.7% of a calm one here. |
| The fair queue knows tags by their hashes | Not timed. Its map had taken 0.3 cores in that overload. |
| A client keeps its decider, and shared lists of types are compared by identity | Not timed. The look-up cost a storm's first buyer six compiled methods, and the comparison was the client's dearest unoptimised code there. |

At full size, a build with the first of these and other work took 5.1 to 5.3 cores in the clients' loops, against 5.5. Its gateways took the same as before, in calm seconds.

## What gained nothing

Bursts of 1.6 times the rate were sent for one second in every 2.2, at `--scale 0.22`, and a switch changed with each. A setting had nine or ten bursts, whose p99s ran from 63 ms to 5 s.

| | The median burst's p99, ms |
|---|--:|
| No ticks for a backlog | 162 |
| As chosen | 168 |
| Longer: two fifths of what a commit takes beyond 6 ms | 172 |
| As chosen, and a decision's read does not wait for its client's last write | 189 |

With milder bursts (1.5 times, at `--scale 0.16`, twenty each) the first three settings had 33, 31 and 33 ms, and took the same processor time.

On five cores a loop waits for a core longer than it runs, so its passes are long whatever its tick is. The full machine's loops wait less, so **the rule has to be judged there.**
`storm --scale 0.15` was answered in 0.53 and 0.54 s with those ticks, and 0.52 and 0.51 without. Its slowdowns were 4.0 and 3.5, against 5.6 and 2.5.

## What is left

- **A storm costs the load 100 µs a call at full size,** with its compiler, and about 40 on two loops here, without. An eighth of that time is in code that counts for the compiler: the example's branches for a code, and `CrowdLines`.
  We suspect that sixteen threads fight over those counters, and could not test it. Four hundred servers with a JVM each would not.
- **In an overload** packets are 3% of the load's time. A third is the collector's and the compiler's, most of it marking the backlog, and calls that have waited are cold in the cache.
- **Decompression** for the four readers of the whole log is 0.7 cores at full size. [The native decoder](deliveries.md#the-clients-decoder) would halve that, but could clash with an application's.
- **Garbage** is as it was: 3,900 bytes an append in the load, of which a sixth is events' data and no other place has 3%, and about 2,300 in the gateways, of which over a third is the append itself.
