# The gateway's sockets, ticks and loops

## The problem

In [the baseline](baseline.md) the three nodes spent 16 µs an append in the kernel's client sockets, 8 in HTTP/2 and Netty, and 16 on wake-ups. The budget for all of that was
15 µs and 300 bytes. **It was missed, by far.** With every voter a front, the same three rows are 24, 9 and 14 µs, of which last the gateway's loops have 5. The baseline's profile was of an
overloaded run, in which more calls shared a packet (1.8 packets an append, against 2.7 now), so the two do not compare well.

## The roofline

[A driver](paths/gateway-driver/WireDriver.java) runs the gateway below `Exchange` alone, beside a bare server that only naps, polls, reads and writes. These are single runs of 60,000 calls a second over 133
connections, with two loops and ticks of 0.25 ms, on three cores of a virtual machine that had other work.

| | µs a call |
|---|--:|
| The bare server | 14.0 |
| The gateway, in the next run; in others | 15.5; 16.4 to 16.8 |
| Of the gateway's: `send`; `recv`; naps and polls; all Java | 44%; 18%; 14%; 24% |

A nap costs about 12 µs. On loopback a `send` includes the receiver's side of TCP. An append is about 1.5 calls, so **no server that answers each call with a packet meets the budget here.** No Java
method had over 2%. So Netty stays, and we wrote no transport of our own. Its epoll transport was already in use, with NIO where that does not load.

## What changed

| Step | Its own gain |
|---|---|
| A loop naps only while its passes find more than a lone call would cause. Before, it counted events in 10 ms, and its own tasks among them, so about 1,000 calls a second made it nap. | At 4,000 calls a second a read's median fell from 550 to 130 µs, for the same processor time (77 and 79 µs a call). |
| Ticks of 0.4 ms, not 0.7 | At 40,000, in three pairs: 648 to 398, 878 to 758 and 1,102 to 884 µs. Processor time: 18.5 to 18.4, 23.6 to 21.2 and 22.1 to 20.0. |
| Frames leave after a pass's last task; the read buffer never shrinks below 2 KiB; a message has no record of its own | Reads for each write fell from 1.03 to 1.10, to 0.97 to 1.02, and a call allocates 24 bytes less. **No gain in time could be shown:** 24.9, 22.6 and 21.8 µs, all worse than the row above, on a machine whose load moved one build by 5 µs. |
| Shenandoah's two idle threads wake every 10 ms, not every 1 | 2.6 to 0.6 µs an append in the nodes, at 30,000 appends a second |
| At most four loops where nodes share a machine, not eight | In the driver eight loops took 19.1 µs a call, and two 14.5. |

With 4,000 connections the first three steps together took the driver from 34 to 28 µs a call, and its median from 1.5 to 0.8 ms (one pair). A quarter-size on-sale from 4,000 servers with TLS, on eight busy cores,
answered every call and passed its audit, but filled the cores: its p99 was 2 s. The old build was not run that way.

Below `Exchange` a call allocates about 100 bytes, and its message's array. That array is the append's one copy on its front.

## The full on-sale

`onsale --profile --no-floor --seconds 15 --warm-up 25` at `059f376f`, on a quiet machine of 32 cores, once each. The tick was set in the nodes and the clients alike.

| Loops; tick (ms) | µs an append | Client sockets, both ends | Wake-ups | Packets | Bystanders' p50; p99 | Worst p99 |
|---|--:|--:|--:|--:|---|--:|
| 4; 0.2 | 203 | 47.2 | 25.5 | 2.71 | 10.2; 56 | 116 |
| **4; 0.4** | 194 | 45.3 | 22.4 | 2.71 | 9.4; 127 | 224 |
| 4; 0.7 | 192 | 45.5 | 20.4 | 2.65 | 10.2; 27 | 70 |
| 3; 0.4 | 185 | 45.9 | 21.5 | 2.80 | 8.6; 34 | 52 |

A run with eight loops was cut off in its audit, so it has no figures. Its host measured 1,740 s of processor time, against 1,346 to 1,537 for the others, and also waited four times as long for cores.
Three loops were cheapest, but 68% busy, which leaves too little for a higher rate. We chose four. The shortest tick bought nothing: what it saves in waiting, it loses on fuller cores.

The nodes' collectors paused about 100 times each in a run, for 0.4 ms at the median and 7 to 14 ms at most, start and audit included. Their threads took under 2 µs an append in all.

## Ticks that grow with a backlog

On the aged log a commit takes 20 ms while the cores are full, and over 100 in the crowd's second. Loops still woke every millisecond or so, and nearly
every call had a packet of its own. What a longer tick saves was measured in one run of `onsale --scale 0.125` on five cores, in which the tick of all processes
changed every 1.3 s. These are the medians of five turns each. With a switch that did nothing, the turns differed by 4%.

| Tick, ms | Clients and load, µs an append | Gateways | The fronts' pools | A hold's median, ms |
|---|--:|--:|--:|--:|
| 0.4, stretched as before | 46 | 30 | 15 | 8.6 |
| 1 | 44 | 28 | 14 | 9.6 |
| 2.5 | 41 | 23 | 11 | 13 |
| 5 | 36 | 18 | 6 | 19 |
| 10 | 32 | 15 | 3 | 36 |

So cores can be bought with time, and that is cheap only while commits wait anyway. A loop now adds a quarter of what its commits take beyond 8 ms, and at most 8 ms. It
does so only while its naps end late, since a slow disk or a distant voter is no reason.

| Switched every 3 s within one run | Before | After |
|---|---|---|
| `--scale 0.22`, cores 90% busy: holds' median, p90 and p99, ms | 19, 44, 94 | 18, 36, 70 |
| `--rate 45000`, an overload: commits a second | 41,600 | 40,900 |

The second row shows no gain: a loop that never gets to nap has long passes by itself. The price is that reads and deliveries on the same loop wait for the longer tick too, and that the
client's timer of 10 ms takes up to 17 meanwhile. Napping even while tasks from other threads wait saved nothing more. The first row did not
repeat [under bursts](client-and-gateway.md#what-gained-nothing), where no setting could be told from another.

## What lost

- **Reusing messages' arrays** ([the patch](paths/gateway-driver/spare-arrays.patch)) would have saved about 830 bytes an append. But an append now stays in that array until it is in the log.

## Wrong guesses

- **That the cost was in the steps around Netty.** Three quarters are the kernel's, for each packet and each nap.
- **That naps are much of the median.** A purchase meets six, for half a tick each: three in the client and three on its front. That is 1.3 ms of 9.

## Not tried

Only fewer packets can shrink the largest row. If each end let 2 ms pass between two writes to one connection, 450 calls a second would need 344 packets. By arithmetic that saves about 14 µs an append,
and adds about 2 ms to a purchase.
