# Where a purchase waits

After the fronts, the on-sale's worst p99 on one machine was 36 to over 116 ms, and its processor profile was flat. A profile cannot show a wait, so we put
temporary clocks on each step of the path, in the client, the front and the leader, and summed them for each 50 ms. All runs were on 32 cores that had other
work, so only comparisons within one run are worth much. For those a switch flipped each second, in all processes at once.

## What was kept

| Change | How we knew | Its own gain |
|---|---|---|
| A large segment's offset index is written in the background | All nodes end a segment at the same entry, and every commit stopped there, for about 120 ms the first time | The stall is gone. The next run, of 14 s, had a worst p99 of 34 ms, and bystanders 7.9 and 26. A later one, on a busier machine, had 237. |
| A batch is compressed while it gathers | 1.15 ms passed between its seal and its proposal | 0.4 ms, seen only below the full rate |
| A loop's tick stretches while cores are scarce | Loops that woke every 0.4 ms queued in front of the commit's threads | The slowest append of each 50 ms: 24.4 to 19.9 ms on average, and 40 to 31 at the 90th percentile. On ten cores, 27.6 to 19.7. |
| A crowd's rounds in the Java client yield, and a turn takes up to 64 buyers | A sold-out crowd held its loop for most of a second | `storm-plain`: 4.66 to 4.22 s, and its slowdown from 131 to 7.6, in single runs |
| Bundles of 2 KB or more are compressed between machines | Arithmetic: 85 MB/s into the leader | Not measured by itself. With it the leader took in 29 MB/s in all. |

## What was not

| Option | Result |
|---|---|
| Bundles every millisecond | 4% less processor time, for a longer wait |
| Lower priority for background threads | Mixed |
| Twice the stretch | Worse |
| Stretching the batch's interval too | 90th percentile 25.3 to 22.9 ms, and a slightly worse mean |
| Stretching the bundles' interval too | Nothing |

The clocks and the last three options are in [paths/stretching](paths/stretching/clocks-and-switches.patch).

## What is left

An append costs 157 to 176 µs. The kernel's sockets and naps take 46 of them, the index 21, and no other row stands out. The prototype, which has no index files
and no protobuf, takes 52 on this machine. We see no single step that would reach 90.

Spikes that remain come from the driver's JVM, which throws compiled code away when the crowd's first refusals take new branches. The serial step took 4.7 µs
an append, which capped one leader near 210,000 of the on-sale's appends a second, until [it was made cheaper](clearing-a-backlog.md).

## The driver's compiler, again

A log of deoptimisations at a tenth of the size showed none at the first refusals. At the rush, code was thrown away in the example's two branches for a promo code, and in our own
histograms. We removed that last cause, and also tried the nodes' limits on inlining in the driver. `onsale --no-floor --seconds 24` on a quiet machine, alternately:

| | The worst group's p99, ms | Cores for 100,000 a second |
|---|---|---|
| Before | 32.5 (the host took 59 core-seconds), 17.2, 18.0 | 17.8, 17.0, 16.5 |
| No new branch in the instruments | 19.3, 22.1, 22.7 | 17.0, 17.7, 17.3 |
| The same, with less inlining | 25.1, 27.5, 27.1 | 18.0, 17.9, 18.2 |

*Wrong guess:* that the driver's compiler makes the spikes. Neither change gained anything, and less inlining was not kept.

These shortened runs do show something else. Their rush comes after 12 s, and the refused buyers' p99 was 15 to 22 ms on a quiet host. In full runs it comes after 30 s, and was 20 to 73.
So look next at what a node does by then and not earlier: merges of the index, the scrubber, or a collection of the old generation. The full runs also follow a run of the floor.
