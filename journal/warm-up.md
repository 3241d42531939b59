# The first hot show, and the compiler

## The problem

The first crowd after a start waits several times as long as later ones: a p99 of 220 to 470 ms at full size, against 40 to 90.

The JVM compiles only the branches that it has seen taken. A crowd takes new ones: a code in the order, a conflict, a queue.
With `-Xlog:deoptimization=debug,jit+compilation=debug`, about 65 of the driver's hottest methods were thrown away within two seconds of the first
buyer, and compiling them again took 4 s of a core. The leader had about 80 methods replaced in that second, and a follower 20.
So it is the clients' problem at least as much as the nodes'.

## Options

`bench onsale --no-floor --scale 0.15 --warm-up 30 --seconds 16` on 8 cores, three rounds, alternately. Every audit passed.

| p99, ms | Hot sales | Hot refusals | Bystanders |
|---|---|---|---|
| Nothing (`--no-rehearsal`) | 23, 23, 27 | 22, 34, 29 | 116, 43, 81 |
| **A small hot show in the warm-up** | 12, 14, 12 | 10, 9, 9 | 20, 28, 35 |
| No such show, but a recorded profile for the nodes and the driver | 12, 12, 11 | 10, 11, 9 | 13, 19, 24 |

The profile is Java 25's ahead-of-time cache, 60 MB, taken from an earlier run of the same scenario:

    -XX:AOTMode=record -XX:AOTConfiguration=node.conf                          during a run that ends politely
    -XX:AOTMode=create -XX:AOTConfiguration=node.conf -XX:AOTCache=node.aot    once, for 2 s
    -XX:AOTCache=node.aot                                                      from then on

Compiling every branch, taken or not, was [tried earlier](tail-latency.md) and halves the speed of hot loops. A node that rehearses
by itself at start was not built: it would need a second, throwaway cluster in its heap, and would do nothing for the clients.

## The first choice

Rehearse. A profile does as well or a little better, but it cannot be shipped, as it fits one build of the JDK and one set of jars. It would also be a part of the JVM that no fault
run has covered. And one that was recorded from the benchmark flatters the benchmark.

The operations guide told operators to send a small rush before the real one.

*Wrong guess:* that a profile, compiled at once (`-XX:+AOTCompileEagerly`), would cure a new leader's slow start under overload. The share of the peak after
a kill was 0.74 and 0.77 with that, 0.84 with the profile alone, and 0.64 with neither. But the peak itself varied from 58,000 to 98,000 on that
machine, and one more run with neither gave 1.42, so nothing was shown.

## Then: a cache that each installation trains

Nobody can rehearse an on-sale, so that choice was withdrawn, and the benchmarks lost their rehearsals. Two of its three objections can be met. A cache
need not be shipped if it is made where the node is installed. And it flatters no benchmark if it is recorded from a load of its own: `kestrel train`
sends every kind of call to a throwaway cluster, in waves from a trickle to an overload, while the recorded node follows, sees its leader die, and leads.
The third stands in part: fault runs use the cache only above 3,000 appends a second, since lighter ones run their nodes without the optimising compiler.

| Option | |
|---|---|
| **Train a cache where the node is installed, with a command** | No code in the server. It costs half a minute, once. |
| Train by itself at a node's first start | Built, and taken out. It never ran for a node that was given an address, which only a run on separate machines showed. And it would keep the replacement of a lost voter waiting for half a minute. |
| Followers run a throwaway leader in their own process | It would leave compiled code and not only profiles. But it needs a second store in the heap, and competes for the cores at every start, which is when a cluster can least spare them. Not built. |
| Compile every branch, taken or not (`PerMethodTrapLimit=0`) | Dearer, and no better: below |
| Inline less, so that a new branch throws away less | Cheaper while the compiler is busy, and no gain at full size: below. Nodes on few cores [now have these flags](cold-restart.md). |

`bench failover --scale 0.2 --faults kill --times 2` on 8 cores, which that load fills to four fifths. Two rounds, alternately.

| | No cache | With it | With it, compiled at once |
|---|---|---|---|
| Buyers' p99, ms | 726, 737 | 406, 390 | 537, 230 |
| Longest pause in commits, ms | 194, 207 | 158, 141 | 147, 126 |
| Seconds with a p99 over 100 ms | 18, 18 | 18, 4 | 21, 10 |

So the cache helps a new leader, and does not cure it on full cores. Whether compiling at once helps, these runs cannot say. It is on, because without it a follower compiles none of
the leader's code until it leads.

`bench onsale --seconds 15 --no-floor` at full size, three times alternately, gave a worst p99 of 80, 67 and 91 ms without the cache and 61, 44 and 103 with it. That
shows no gain. With limits at the commit, the crowd takes few branches in a node that other buyers do not. What was thrown away in its first second was
mostly the benchmark's own code, and the two places in the example where an order first has a promo code.

| `onsale --scale 0.15 --warm-up 30 --seconds 16`, 8 cores, three rounds | Microseconds an append, all processes | Worst p99, ms |
|---|---|---|
| The usual flags | 367, 353, 361 | 1,726, 322, 1,057 |
| Every branch compiled | 386, 377, 377 | 2,585, 474, 967 |
| Less inlining | 313, 317, 308 | 258, 268, 198 |
| **At full size:** the usual flags | 201, 197, 190 | 152, 98, 98 |
| **At full size:** less inlining | 197, 198, 200 | 152, 109, 277 |

*Wrong guess:* that a small machine at a small scale stands for a large one. The compiler's work, about a core for the first minute, is the same at every scale. On 8 cores it
fills the machine, and anything that lessens it looks like a large gain. On 32 it is a twentieth of the time. Less inlining may still suit a node on few cores.

## Last: no step by the operator

Benchmarks ran with the cache, and a user had it only after reading about `kestrel train`.

| Option | |
|---|---|
| **`./kestrel dist` trains, and the release holds the cache** | It is there at the first start, also in a read-only installation. It adds 65 MB, and fits only the JDK that built the release. |
| **Otherwise a node trains in the background, for its next start** | It delays nothing and needs no rights. The node's first run is without a cache. |
| Train before the first start | Keeps the replacement of a lost voter waiting, as above. |
| A second systemd unit that trains | Does nothing for a node that is started in any other way. Not built. |
| The release brings its own Java runtime | The cache would always fit. But a release would be for one platform, and each security fix of the JDK would need a new one. Not built. |

The node trains when it has been ready for 30 seconds, so never during a catch-up or a series of crashes. It asks the JVM whether the cache was accepted, and does
not go by the file's presence: a runtime cut from the same JDK with `jlink` has the same version and rejects the cache. The training gets almost none of the node's
environment, which may hold the real cluster's settings.

*A trap:* Java 25 also keeps machine code in a cache, 682 method adapters in ours, and runs it without checking that the processor has its instructions (JDK-8388703).
A cache that is made on one machine and used on another, as the container image's already was, could then crash a node. Others have reported that; we had only one kind of processor.
That part of the cache is now turned off, and `ReleaseTest` checks it.

Checked with three processes of an unpacked release, as a user who may not write to it, with settings files, TLS and the addresses 10.0.0.1 to 10.0.0.3. All shared 4 cores
of a very busy machine. Neither systemd nor Docker could be run there.

| Case | Result |
|---|---|
| The JDK that built it | All three used the release's cache at their first start. |
| A runtime made with `jlink` | All started without it and shared one training of 52 s and 2.2 GB. Their next start used the new cache. |
| About 130 appends a second meanwhile, once | p99 7.8 ms before the training, 9.8 during it and 10.1 after; the longest took 16, 76 and 34 ms. It was not tried under a heavy load. |
| One byte of the cache changed | All started without it, and replaced it in 86 s. |
| The nodes killed during a training | It ended with them, and the next one removed its files. |
| The cache cut short, or empty | The JVM started without it. |
| `kestrel up --detach`, twice each | Ready after 6.0 and 5.0 s with the cache, and after 7.4 and 6.4 s without |

## A compiler that never finishes

A profile of a leader in its second minute showed the optimising compiler at 0.7 cores, with nothing new to compile. `-XX:+PrintCompilation` showed why, in
another run: one method, `Frame.readFully`, was compiled 103 times, for 0.45 s each. Within milliseconds each result was replaced by the plain compiler's.
Smaller methods looped 18 and 31 times. It happened on about one node in three, and we saw it only with the cache. From HotSpot's sources we think that a call which is still interpreted
asks for the plain compiler whenever the method has a recorded profile.

`bench failover --faults kill --times 2` on 16 cores, alternately, at scale 0.4 for the first pair of columns and 0.45 for the second:

| | As it was | `-XX:+SkipTier2IfPossible` | As it was | **Less inlining** |
|---|---|---|---|---|
| Buyers' p99, ms | 173, 263 | 869, 602 | 248, 215 | 223, 142 |
| The longest wait, ms | 379, 613 | 2,961, 2,054 | 725, 477 | 506, 271 |
| Slow seconds | 1, 1 | 4, 4 | 2, 1 | 1, 1 |
| Cores for 100,000 a second | 26.8, 27.6 | 27.6, 28.1 | 25.7, 23.4 | 23.1, 21.3 |

*Wrong guess:* that skipping the plain compiler was the cure. No loop showed in three runs with that flag, but a new leader's code then waits in the interpreter.

Less inlining is now used on every machine, and not only on small ones. It does not end the loop, but should make each turn of it cheap. In one pair of `onsale` runs at half the size,
the nodes took 129 µs an append with it and 133 without, and the worst p99 was 70 ms against 48, on a machine that had other work.
