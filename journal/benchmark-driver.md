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

## The driver's own cost

Figures from a busy machine, so only their order of size counts. With G1 the driver paused for 20 to 60 ms even before a
backlog formed, because every hold keeps objects alive for a second; those pauses would have been reported as the store's.
With ZGC the longest pause in 80 s at 12,000 appends a second was 0.04 ms. At 30,000 a second, a profile put 10% of the
driver's processor time in the benchmark's own code, and the rest in the client, gRPC and system calls.

## Failover

One cluster through all twenty faults would write about 50 GB, and would need proxies throughout. A proxy changes how fast a
killed leader's connections close, which is the very thing that `kill` measures. So each kind of fault gets a new cluster.
