# The first version

The first version is commit `0ab8097`. Everything later is measured against it. It had the whole commit path, the
rejoin rules, healing, turns and groups, and no tuning.

Three voters and the load on one 32-core virtual machine that ran nothing else. Every audit passed.

| `bench onsale --no-floor --warm-up 40 --seconds 30`, 120,000/s offered | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Committed a second | 41,069 | 55,194 | 25,200 |
| Calls with no answer | 1,574,158 | 1,255,473 | 1,754,741 |
| p99 of every group | infinite | infinite | infinite |
| Cores: driver, three nodes | 14.8, 13.5 | 14.8, 13.4 | 14.8, 11.8 |

An earlier run, with 26 s of warm-up and 20 s measured, committed 59,905 a second.

`bench spread --seconds 10` held 20,936 a second at a p99 of 13.5 ms. That is one search, with trials of 10 s and not 30, and
the machine's host was starving it of processor time.

## Against the expectation

We expected 60,000 a second, and **missed it**. Offered 60,000, a build of the same hour committed them all, on separate
machines. Offered 120,000, it did not level off at what it could do: it fell to a third or a half. Queues grew to tens of
seconds, decisions went stale in them, and the driver spent its time collecting garbage. [Tail latency](tail-latency.md) follows
from there.

## The first collapse

The very first run managed 13,000 a second with the leader on three cores. We guessed the index. The profile showed
`resolveAgain`. The queue before the sequencer had grown longer than the window remembers, so nearly every append reached its
head with findings that the window had outrun, was resolved again, and went to the back. Appends now wait *before* they are
resolved, where clients also take turns, and that run went from 11,000 to all 60,000 that were offered.
