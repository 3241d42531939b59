# How many event loops

## The problem

A node had one gRPC event loop for every four cores, and at most six. That was chosen with three nodes and their load on
one machine. A node with a machine of its own got the same rule.

We sampled each thread's processor time during `bench overload --pin 0-3/4-7/8-11`, which gives each node four cores. The
leader's one loop took 0.99 of a core, and the whole leader 2.7 of its 4. So the "peak" was that of one thread, and a node
with seven cores would have had the same.

## Options

| `overload --pin 0-3/4-7/8-11`, one run each | One loop | Two loops |
|---|--:|--:|
| The peak, appends a second | 114,575 | 178,096 |
| Committed at three times that peak | 108,000 | 137,000 |
| The survivors' peak after a kill | 106,718 | 136,509 |
| Committed in the rush after the kill | 82,807 | 112,150 |

More loops do not help where the cores are shared and few. With three nodes and the load on 8 cores
(`onsale --scale 0.15`, four rounds, alternately), the worst group's p99 was 17, 20, 82 and 51 ms with two loops a node, and
32, 114, 27 and 48 with four.

At full size on 32 shared cores, a leader's six loops are about 70% busy in the rush.

| `onsale --warm-up 30 --seconds 12 --no-floor`, alternately | Six loops | Nine loops |
|---|---|---|
| The worst group's p99 (ms) | 24, 100 | 27, 27 |
| Bystanders' p99 (ms) | 22, 47 | 15, 15 |
| Processor time, µs an append | 159, 156 | 176, 166 |

## The choice

One loop for every two cores, and at most eight. The nodes of a local cluster count half of the machine's cores as theirs,
which leaves them as they were below 28 cores. On 32 they have eight: that buys room for the rush with some processor time.
Two pairs of runs on a machine with other work are weak evidence for that last step. `--event-loops` overrides the rule.
Since every voter became a front, the nodes of a local cluster have [at most four](ticks.md).

*Wrong guess:* that too few loops were why separate machines carried so little. With voters of 8 cores, four loops did
no better than two at 36,000, 45,000 or 60,000 appends a second. The network between those machines was the limit: at
60,000 the process that carries the leader's packets took nearly a whole core, and subscribers fell 12 to 20 s behind.
