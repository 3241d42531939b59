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

## The choice

Rehearse. A profile does as well or a little better, but it cannot be shipped, as it fits one build of the JDK and one set of jars. It would also be a part of the JVM that no fault
run has covered. And one that was recorded from the benchmark flatters the benchmark.

The operations guide told operators to send a small rush before the real one.

*Wrong guess:* that a profile, compiled at once (`-XX:+AOTCompileEagerly`), would cure a new leader's slow start under overload. The share of the peak after
a kill was 0.74 and 0.77 with that, 0.84 with the profile alone, and 0.64 with neither. But the peak itself varied from 58,000 to 98,000 on that
machine, and one more run with neither gave 1.42, so nothing was shown.
