# The benchmark driver

The driver has to hold a stated mix and rate of *committed* appends on a stock that is selling out, share the machine with
three nodes, and prove afterwards that the answers were right.

## Demand

With Zipf demand over 3,000 shows, the top 100 get 60% of it. At 54,000 holds a second they are full within seconds, and
three seats in four are gone by the end. These options were weighed by arithmetic, not built:

- *Fans ask blindly.* Late in the run nine requests in ten would be refused. The benchmark would measure reads.
- *Fans see a seat map that is updated on commit.* Every freed seat at a hot show would draw as many rivals as arrive in one
  round trip. A slower store would get more load, so two runs could not be compared.
- **Chosen:** the map offers a seat only while nobody is asking for it, and contention is added in fixed amounts: blind
  fans, rivals for the same seats, and bots. A refused hold is made up for by one more arrival.

## The audit

Ten minutes are 120 million events. Keeping them is out of the question, and one digest of the whole log would not say where
it is wrong. So the ledger keeps 32 bits for each position, 480 MB in all. A wrong event slips through once in 4 billion.
Copies are compared with the ledger in parallel slices, and only the rules need one pass in order.

Refusals are audited in that same pass. Each names the position at which it was true, so the ledger keeps only that and the
order's names, and the pass follows the balances of just those tags. Searching for some moment at which a refusal was true
would have been weaker: the driver cannot tell how far the log had come when an answer left.

## The driver's own cost

Figures from a busy machine, so only their order of size counts. With G1 the driver paused for 20 to 60 ms even before a
backlog formed, because every hold keeps objects alive for a second; those pauses would have been reported as the store's.
With ZGC the longest pause in 80 s at 12,000 appends a second was 0.04 ms. At 30,000 a second, a profile put 10% of the
driver's processor time in the benchmark's own code, and the rest in the client, gRPC and system calls.

Two later changes touched only the driver. Each was timed alternately with its parent, on the same store, with
`onsale --scale 0.2 --no-floor` on 8 cores, of which the run kept 6 to 7.5 busy.

**Less work.** The ledger fingerprints an order without making its events again, a basket is its own callback, the plots count
waits in plain buckets, and the seat map has no lock. Measured for 14 s after 16 s of warm-up, under a profiler:

| | Before | After |
|---|---|---|
| The driver, clients included, µs an append | 62.9, 66.1, 65.8 | 61.6, 61.3, 61.6 |
| Of that, in the benchmark's own code | 8.7, 9.1, 8.3 | 7.0, 6.4, 6.3 |
| Bytes an append in the benchmark's own code (one run) | 1,490 | 820 |
| Lateness, p99 in ms | 40, 69, 62 | 70, 39, 19 |

Another process shared the machine for part of the first run. About 370 of the bytes that remain are the events' data.
We had guessed that the seat map's lock made the driver late, and these runs do not show it.

**No branch for the crowd.** The compiler leaves out a branch that was never taken. The crowd's first buyer took a dozen such
branches in the driver, which threw away its hottest methods, and the client's code inlined in them, at the worst moment. Now the crowd
differs only in data: an index into the instruments, and a number in the fingerprint. Measured for 16 s after the usual warm-up:

| | Before | After |
|---|---|---|
| Deoptimisations in the benchmark's code as the crowd arrives (two runs) | 19, 18 | 1, 0 |
| Lateness, p99 in ms | 22, 22, 41 | 8.8, 7.2, 13.5 |
| The worst group's p99, ms | 108, 210, 169 | 96, 78, 102 |

That is a gain of the driver and not of the store, and a comparison with a build from before it includes it.

The lateness that remains follows how full the cores are: with a quarter of the load on 32 cores it was 1.2 ms in a calm
minute, and 6 to 7.5 ms while others used them. A pacer with a thread of its own would look punctual, but the call would then wait
just as long in the client's queue, and pay for a hand-off too. It was not built.

## The peak in `overload`

With one core a node, the first peak was measured while the compiler was still at work, at a fifth of the later one, so "twice the
peak" was no overload. The peak is now measured until it stops rising. And with no client to hold calls back, replacing each refused
buyer at once was an overload of its own, which lowered the peak and flattered the share. There are now fewer buyers while any are refused.

## Failover

One cluster through all twenty faults would write about 50 GB, and would need proxies throughout. A proxy changes how fast a
killed leader's connections close, which is the very thing that `kill` measures. So each kind of fault gets a new cluster.
