# What is left of the driver's cost

**The problem.** The driver and its 400 clients take 60 of an append's 175 µs. This third search, after [the transport](client-cost.md) and
[the call's path](client-call-path.md), **found no gain in their steady cost.**

All runs are `onsale --nodes 1 --scale 0.0625`, on three cores of a busy machine. That has one loop, which is as busy as each of the full run's
sixteen. It has one reader of the whole log where the full run has four, so the rows of subscribers count up to four times there.

| Share of the clients' threads, in 13,500 samples | % |
|---|--:|
| `send`, which on loopback includes the node's side of TCP | 22 |
| Naps and polls | 14 |
| `recv`; of that, sending bare acknowledgements | 11; 6 |
| Buyers' arrivals, as far as the client's queue | 12 |
| Subscribers; of that, decompression | 10; 4.5 |
| Answers, with deciding and the ledger | 16 |
| Encoding | 4 |

No Java method has more than about 2% by itself. Of 3,600 bytes allocated for an append, a sixth is events' data, and no other site has 3%.

## What changed

- **The warm-up rehearses the measuring.** `-Xlog:deoptimization=debug` showed 20 compiled methods being thrown away just as the measurement
  began, among them the paths of an arrival and of an answer. The causes were the meter's first change of phase, and the scrape before it.
  The warm-up now does both every 4 s, and the same log showed 2 small methods. The traffic is unchanged, and still has no rush.
- **An event type becomes a string once** (`KnownType`), and not in every answer and delivery.

| `--warm-up 40 --seconds 8`, alternately | Before | After |
|---|---|---|
| The driver's µs an append | 83.5, 83.3, 114 | 64.7, 68.5, 76.6 |
| Its bytes an append | 3,830, 3,762, 3,756 | 3,579, 3,717, 3,690 |
| Bystanders' p99, ms | 27.5, 21.3, 240 | 35.2, 19.9, 27.9 |

The two were measured only together. We put the time down to the first, and it is **a gain of the benchmark, not of the client.** It is about one
second of compiling for each run, which in a full run would be under 0.2 µs an append. The bytes are about what the profile gave to types, but hardly
more than the runs differ. The tails show nothing.

The crowd's first buyer still cost two to four compiled methods, all at the ticket example's own `promo == null`. A real application would have such
branches, so they stay.

## Not built

| Option | Would save | Why not |
|---|---|---|
| No bare acknowledgements. Linux sends one when a second small reply is read with no request between. If the reply is only peeked at until the next request has left, it sends none. | 1.2, 1.5 and 3.2 µs for each, in [a tight loop](paths/acknowledgements/peek.c); at most 3 µs an append | Netty cannot peek, and the client must run on Java 17. Unread bytes would also keep the socket ready. The nodes' side was not looked at. |
| zstd-jni in the plain client only | [About 2 µs](deliveries.md#the-clients-decoder) | Applications use the shaded client, so only the benchmark would gain. |
| Our own parser for DATA frames, readers that are used again, one future for a delivery | About 250 bytes, by the profile | More code on the path, for a time too small to measure |

**Wrong guess:** that the client hands calls between threads. A purchase stays on one, with 3.2 system calls and 0.3 context switches an append.
The profile's count of packets leaves bare acknowledgements out, which had hidden them.
