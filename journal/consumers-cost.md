# What a consumer costs

All of this ran on three cores of a busy machine, which three nodes, the driver and the workers shared. Each figure is one run.

**The benchmark flattered itself.** At 3,000 appends a second, `bench consumers` gave a `slowdown` of 0.45: the buyers' p99 was
146 ms alone, and 66 beside the workers. It measured "alone" first, and the p99 was still falling then. It now measures that
again at the end, and takes the better. The next run gave 28 and 92 ms, or **3.3, where the target is 1.2**. The lag's p99 was
39 and 56 ms, and both audits passed. Twelve JVMs fill three cores, so this says little about a machine with room. The
full size has not been run.

**A backlog** of a million messages on 300,000 fans, with eight workers in one process:

| Pass | Messages a second | µs each: leader | followers | workers |
|---|--:|--:|--:|--:|
| First | 34,000 | 30 | 23, 24 | 11 |
| Second | 57,000 | 19 | 11, 13 | 6.5 |
| Third | 70,000 | 18 | 7, 9 | 4.2 |
| On only 50 order keys | 5,400 | 235 | 80, 83 | 45 |

The full on-sale has 54,000 holds a second. At about that rate the leader's one thread for consumers was 40% busy. With few
keys each answer holds few messages, and pays for a round of heartbeats and a commit all the same.

**Tried: letting new messages gather for 10 ms,** so that live answers are fuller ([the patch](paths/consumers/gather.patch)). At
1,000 messages a second, workers added 0.27 cores without it and 0.31 with it, and raised the appends' p99 from 37 to 88 ms
without, and from 43 to 71 with. Appends took over 10 ms there anyway, so there was little to gather. With no clear gain it was left
out. It is the first thing to try if the full size misses `slowdown`.
