# What a call costs the client

## The problem

In [the main job](tail-latency.md) the driver, which is 400 clients and the load generator, took 65 µs of processor time for
each append, a third of the whole. The aim was a third of that. **It fell by a fifth, and the aim is missed.**

All figures are from one virtual machine with 8 cores on a shared host, whose speed drifted by 15% within the hour. They are for
`bench onsale --scale 0.2`, which loads each client and each event loop as the full run does. The first profile, of 61 µs:

| Share | Of what |
|--:|---|
| 43% | The kernel. An append takes 1.55 messages, with its share of the reads, and a send on loopback takes 10 µs. |
| 17% | grpc-java, and Netty's HTTP/2 connection beneath it |
| 11% | Deciding |
| 10% | The generator's threads, without their time in the kernel |
| 6% | The four subscribers to everything |
| 4% | Generated protobuf objects for answers |

## What changed

- **A transport of our own** (`client.transport`). It speaks ordinary gRPC through Netty's frame codec. A message is one buffer and
  one system call, with no write queue, flow-control scheduler, framer or executor between. The client had already turned off
  gRPC's retries, backoff, service config and window tuning. `TransportTest` holds it to grpc-java's server. The price is 900 lines, no
  compression, and no HTTP proxies.
- **Answers are read directly** (`RepliesReader`), if they are a Committed or a read's result. The rest keep the generated parser.
- **Requests are encoded in arrays that are used again.** They were a fifth of all bytes allocated.
- **A lone decision hashes no selections** to find its own readings.
- **In the benchmark, buyers arrive on their server's event loop,** as they would in a server built on Netty. A purchase now
  stays on one thread from its arrival to its answer. Waits still run from the intended start. This is a gain of the driver, not
  of the client, and `bench overload` keeps its own threads, since a busy loop would offer less.

Old (`7a1f4ac`) against the same with only these changes, alternately:

| `onsale --scale 0.2 --seconds 30` | Old | New |
|---|---|---|
| Driver, µs an append | 71.9, 72.9, 69.8 | 55.7, 56.4, 60.7 |
| All processes | 266, 265, 259 | 241, 248, 263 |
| Hot sales, p99 (ms) | 161, 98, 108 | 42, 67, 74 |
| Hot refusals | 219, 90, 98 | 79, 26, 77 |
| Bystanders | 346, 128, 162 | 74, 146, 164 |
| `driverLateP99Ms` | 2, 4, 24 | 18, 34, 39 |

| `spread --nodes 1 --rate 50000 --warm-up 24 --seconds 15` | Old | New |
|---|---|---|
| Driver, µs a purchase | 44.4, 45.0, 44.0 | 32.6, 32.2, 34.4 |
| p99 (ms) | 327, 238, 138 | 31, 77, 14 |

At 70,000 a second, where more calls share a message, one run of a later build took 26 µs. At that cost 300,000 a second would take
the driver 8 cores.

In the on-sale the crowd fills this machine, so its tails say little about a larger one. Lateness rose because it now includes the wait for the
event loop, which used to come after the call had been made.

## What gained nothing

One to three runs each, so a gain of under 10% would not have shown. Compare only within a row. Napping and uncommon traps were
both adopted later, for every process and on measurements at full size; see [the main job](tail-latency.md). All figures here are from before that.

| Attempt | Driver, µs an append | |
|---|---|---|
| Buyers on the event loops, before anything else, with at most 64 in a turn | 66, against 63 | With so few in a turn a backlog never shared messages, and buyers started 280 ms late. Now 2,048. |
| A generator's tick of 1 ms, not 0.5 | 54, against 55 | |
| io_uring with a buffer ring ([patch](paths/io-uring-client/client.patch)) | 55, against 55 | The cost is TCP's own, not that of entering the kernel. |
| Napping for 0.45 or 0.9 ms, in the clients alone | 61, 52 and 51, 58, against 57, 60 | Bystanders' p99 was worse in every run. |
| ZGC | 64, against 66 | |
| The parallel collector, with 2 GiB or 16 MiB for young objects | 56 and 89, against 59 | |
| Allowing uncommon traps again (scale 0.15) | 72, 72, against 74, 66 | Encoding a read in a tight loop takes half as long with them, 530 ns. But the crowd makes the compiler start again: p99 251 and 179 ms, against 180 and 119. |
| Compiler threads at low priority (scale 0.17) | 73, 69, 68, against 66, 71, 62 | The crowd's second brings 1.2 s of compiling, but no tail improved. |
| Pinning the driver, or each loop, to cores of its own | 1.33 to 1.40 cores, against 1.24 to 1.37 | |

## Wrong guesses

- **That gRPC was the bottleneck.** It was the largest single piece outside the kernel, and that was a sixth.
- **That cost follows the work done.** Much of it follows the number of wake-ups, because code runs cold after each. Building
  and encoding one read takes 530 ns in a tight loop, and 1,300 ns just after a sleep of 0.4 ms. So the driver used 1.2 to 1.3 cores at
  18,000 appends a second and 1.35 to 1.45 at 24,000. One loop in place of two took 45 µs an append, but could not keep up with the crowd.

## What is left

The kernel's share is about 21 µs, which alone is the third that was aimed at. A client sends 300 appends a second, so it could
share messages only by holding them for milliseconds. Outside the kernel, no method of ours takes even 4%.
