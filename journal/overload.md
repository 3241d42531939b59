# Overload: the excess waits in the client

**The aim.** At three times its peak the store should commit 80% of that peak, refuse the rest with a time to retry, hold no
election, and be back to normal 2 s after the load eases. The same should hold if the leader dies in mid-rush.

**Where it stands.** The collapse is gone in most runs, but **the aim is not met reliably**: one of six runs met every target.

## The problem

A client sent every new call at once; only retries were rationed. So the excess queued in sockets, in the nodes and among
the client's own retries, and with a 30 s timeout hardly any of it was refused. Waits grew by a second every second.

## Measurements

`bench overload --scale 0.1` (40 servers), on 8-core virtual machines. The nodes had one core each (`--pin 0/1/2`) or shared
four (`--pin 0-3`), and the driver had the rest. Each row is one run, and every run of the final design is here. All passed
the audit, with no election in the first rush and exactly one after the kill. Misses are in bold. "Never" is not within 10 s.

| Client | Cores | Peak /s | First rush | Share of peak | Recovery, s | Share after kill | Recovery, s | No answer | Driver late p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| Before | 1 each | 41,296 | 3.0× | **0.64** | **never** | **0.52** | **never** | **1,641,479** | 2,263 |
| Before | 4 shared | 90,815 | 2.7× | **0.37** | **never** | **0.18** | **never** | **6,432,972** | 5,059 |
| After | 1 each | 43,898 | 2.5× | **0.58** | 1.5 | 0.90 | 0.5 | 0 | 1 |
| After | 1 each | 44,083 | 1.6× | 0.88 | 0.5 | **0.51** | **never** | 0 | 2 |
| After | 4 shared | 76,680 | 3.0× | 0.86 | 0.5 | 1.04 | 0.5 | 0 | 213 |
| After | 4 shared | 87,605 | 2.8× | 0.93 | 0.5 | **0.43** | 1 | 0 | 507 |
| After | 4 shared | 87,222 | 3.0× | **0.37** | **3** | 1.09 | 0.5 | **205,401** | 1,068 |
| After, 400 servers | 4 shared | 85,172 | 3.0× | **0.28** | **5.5** | **0.09** | 1.25 | **3,631,945** | 3,795 |

- The rush with the kill is always 3.0×. The first is less when the peak was higher at its second measurement.
- The peak is itself noisy: single seconds differ by a factor of two. The first three rows had 20 s of warm-up, the rest 35.
- A share above 1 is possible because the dead leader's shared cores go to the other two.
- In the last two rows the driver stalled, and the nodes used half their cores or less. "No answer" there is calls that the
  driver never made, with 500,000 open already. In another run its log showed the collector stopping it. All the servers
  share its one heap, so those rows say little about the nodes, but they do show that the client's first backlog is large.
- The misses with one core each are the store's own. Their cause was not established.

## The choice

`client.Throttle` sets no limit until answers are slow. It then shrinks the calls in flight by a quarter every 100 ms, down
to 32, and grows them again when answers are quick. A decision waits before its read, and its append never waits, so no
read goes stale in a queue. Conflicts do not count as slow, since the leader holds them on purpose.

| Tried, one core each | Share | Recovery, s | What was wrong |
|---|---|---|---|
| Judge by the quickest first attempt; refuse new calls | 0.64, 0.80 | never | The backlog that was already accepted took 20 s to clear. |
| The same, but refuse the oldest | 0.54 | 6.25 | Waits still grew by a second every second. |
| The same, with a first wait half as long | 0.77 (at 2×) | 3.25 | Better, but slow to recover. |
| Judge by the mean, retries included (kept) | 0.58, 0.88 | 1.5, 0.5 | |

The wrong guess was that the quickest answer shows a standing queue, as it does in a router. Here there are several queues,
and new calls can be quick on one node while old ones wait among the retries.

Refusing early is a choice (`shedExcess`), and every row above had it on. It began as the default, but an on-sale at capacity
then turned buyers away after 0.75 s of their 30 s. Without it the backlog is served in order, so latency stays high until
that is done; that case has not been measured.

Shedding by queue delay in the node was not built. The node cannot see the time spent in sockets, and a refusal costs it
most of what a read does. The price: clients other than ours are held only by the node's bounds on bytes and queued calls,
and overload from them has not been measured.

## Expensive queries

Two connections could hold every thread of a pool until their deadlines. Now a walk of the index that lasts 250 ms is ended,
and begun again in a queue that all long walks share and that gets half the threads (`ExpensiveQueryTest`).

Two ways to push others out remain:

- Reading one page of a streamed read has no time limit.
- Clauses that need several tags at once are walked in the window on the commit thread (`Slice.mark`), and one append may
  have 1,000 of them.
