# K1. A backlog of HTTP calls was never shed

## How it showed

A developer found it, while working on K1.
After `bench overload --http`, the nodes refused next to nothing, and calls waited for many seconds in their clients'
pools. That backlog shrank only by what the cluster had to spare, so near its capacity it stayed.

## Cause

A queue counted as standing after a second in which no wait was short. But an event loop reads all its sockets and then
serves all that it has read. So each pass has requests with few others behind them, and some that have only just come.
Each of those began the second anew.

## Fix

A queue stands once long waits, among many connections, have followed each other for a second with no break of 40 ms.

That alone made things worse in another way. A large pool replaces each refused request at once, and a pass of refusals
outlasts the target, so nearly everything was refused. The old rule could do the same once a wait had reached a second.
So every eighth request may wait that second, also in an overload.

A request is shed before it is parsed, as before, so none that may have reached the log is Refused.

| One node, 1,500 connections | Committed a second in the rush | Backlog gone, after the load fell |
|---|---|---|
| One event; 26,000 a second for 10 s, then 15,000 | | |
| Before | 10,000 to 19,000, and none refused | 19 s, and then it came back |
| Every second request is spared | 6,000 to 10,000 | 16 s |
| **Every eighth** | 2,000 to 4,000 | 3 s |
| None, at 30,000 and then 12,000 | 320 to 2,100 | 3 s |
| Twenty events; 12,000 a second, then 6,000 | | |
| Before | 5,000 to 8,000, and none refused | It stood for 4 s, until shedding did begin, and was gone after 19 s |
| Every second request is spared | 4,000 to 8,000 | Not in 25 s |
| **Every eighth** | 3,000 to 7,000 | 7 s |

Each row is one run of [pool.c](../paths/http-backlog/pool.c), with one core for the node, on a machine so busy that a
node's speed varied twofold. The rush is counted from when shedding had set in. In no run did the log hold more than was
acknowledged or still unanswered.

`bench overload --http` was tried twice with the new rule for a standing queue, before any request was spared, and showed
no gain. In the run that we sampled, half of the requests waited under 10 ms on the nodes, and the backlog stood in the
driver, whose cores were shared. It has not been run on a quiet machine.

## Test

`LoadShedderTest.aQueueStandsAlsoIfItsLoopEmptiesItAtEveryPass`, which had no refusal without the fix, and
`anEighthOfALargePoolIsServed…`, which fails if none is spared. A third requires that pools which rest are not refused.

## Cost

Sales are refused that would have been served late. For the smallest appends a refusal costs a node over half as much as
a commit, so in the rush above it committed about a quarter of what it did before. Near capacity, refusals go on after
the backlog is gone: about a fifth of the calls in these runs.

A pool that is too small to make a node wait 20 ms still gets no refusals. Nothing tells it from a bulk loader.
