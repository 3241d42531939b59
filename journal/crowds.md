# A crowd waits behind its own tag

**The problem.** In `bench storm` a crowd slowed other buyers 13 to 24 times, against promise 11. Each of 400 clients let 64 of its
buyers through at once, so 25,600 stood in the queues that everybody shares. Fairness in the nodes is by client, and the crowd and
the others use the same clients. On the aged log it was the other way round: the client's `FairQueue` gave a crowd one place for each
round of everybody else, and 87% of the slowest buyers' wait was there.

**The figures here are no benchmark results.** Three voters and the load shared four cores of a busy machine, where the compilers
take half of the time. They show directions at best.

## Where the crowd stands in line

| Option | |
|---|---|
| Only in the front | It binds every protocol. But a buyer's read names a seat and no hot tag, so 25,600 reads would still come first. |
| Only in the Java client | It holds a buyer before it has cost anything, but binds no other client, and does not know the rules. |
| A fixed number for each tag | It caps a lasting demand at that number for each round trip, which ends a popular tag, and any distant cluster. |
| **Both, with a share that follows the demand** | Chosen: `CrowdLines` in the client, and `CrowdGate` in the gateway. |

Both have the same three rules.

1. **Only a tag whose balance the calls depend on is held.** A show's tag on every event is not.
2. **A crowd may have as many in flight as all others.** In the on-sale the crowd is the worst group, and under half of the calls. A fixed
   window would give it all of the queueing whenever the cluster is slow.
3. **The share doubles while the line stands.** So a lasting demand is met within a second or so, and a lasting overload reaches the
   queues that refuse it. Neither line needs a rule of its own for shedding.

The least windows come from Little's law: 50,000 answers in 0.3 s, at about 7 ms each, are 1,200 in flight. That is three for each
of 400 clients, or 512 for each of two fronts.

The gate leaves rivals under a plain condition to [their turns](turns.md). A loser that has the turn would otherwise go to the end of the line,
and waste it. It finds hot tags from one append in 16, so the others touch nothing that threads share. A waiting append goes on on its own
event loop: one thread for all would be full at about 100,000 a second.

## A refusal that costs one read

Four in five of the crowd come too late for the code. Each read its seat, and sent an append that two indexes resolved, with the fan's
cold summary, only to be declined. Now the first such answer is a hint (`SpentLimits`). Later decisions read that balance with their
facts, in one fresh read, and say no as their own logic could. The leader sees only the shared round of heartbeats.

The price is that the "no" may name the code where the fan's limit is broken too. A decision with a key gains nothing, since its
"no" has to close the key. Nor does one under a rule.

On the aged log such a decision still waited in its client behind the backlog of appends: the refusals' p99 was 698 and 842 ms, and the sales' 204
and 263 (`dc95e7b1`, at full size). It now passes that queue, and takes none of its places. That was not timed.

## Runs

| `storm --scale 0.1`, one run each | All answered, s | Bystanders' median and p99, ms | Slowdown |
|---|--:|--:|--:|
| `183d7106` | 0.26 | 47, 114 | 6.3 |
| The leader spared, both lines, and cheap refusals | **0.49** | 16, 37 | 1.9 |

**The crowd pays for it,** here beyond its 0.3 s. A fresh read took about 10 ms on these cores, and there are 33 in a row. The parts
were not timed apart.

| `storm --rules --scale 0.4 --rate 3000` | All answered, s | Bystanders' median, ms | Their p99 |
|---|---|---|---|
| No gate | 0.81, 0.51 | 198, 142 | 450, 266 |
| The gate | 0.61, 0.81 | 138, 142 | 384, 403 |
| And the path of bundles | 0.80 | 95 | 295 |
| And calls pass a crowd that fills the client's limit | 0.94, 0.80 | 104, 55 | 287, 184 |

**The gate alone showed no gain.** *Wrong guess:* that holding the crowd in the front would be enough. A client cannot see a crowd under
a rule, which then takes all of its 64 places, and the gate makes those come free later. So the others now have as many places again.
That first let a payment [pass its own hold](bugs/a-payment-passed-its-hold.md).
The slowdown there is still 13 to 21, with one thread that admits all 20,000 buyers.

**Not kept:** the same line in the client for tags whose count is a fact, to spare `storm-plain` its first 25,600 reads. At a tenth of the
size, alternately, all were answered in 3.0 and 3.3 s against 2.4 and 2.5, and the bystanders' p99 was 210 and 259 ms against 128 and 120.
It was four lines in `Decision.addLimitTagsTo`. So `storm-plain` is as it was.

## The crowd's first moment

A flight recording of the load showed what the first version did to it. The first buyer who had to wait took branches that had never been
taken, in code that was inlined into the reading of replies. The JVM threw away `Exchange.onReply`, `Exchange.settle` and `Call.settle`,
60 KB each and 2.8 s of compiling in all, and `Loop.submit` and the tick with them. That was 54 to 70 ms after the opening.

An answer now only adds to a sum, and the lines are called through `NotInlined`. In the next run the load had 14 deoptimisations in the
crowd's first 1.2 s, where it had had about 30. Those of the client were all at branches of `CrowdLines`. The rest are the example's first order with a
code, and Netty's. The nodes had five in all, none in the gate: their training has hot tags.

The reading of replies is still one unit of 60 KB, so any new branch in it is as dear.

## Overload

A refusal made a client shun its home for two seconds. In an overload it had soon shunned every follower, and went to the leader. It now
stays with a node that refuses as overloaded and has served it within the last second. The reason's text tells that, which needs no new
field and works with the previous release. A call that runs out of time now has a time to retry.

`onsale` at 50,000 a second committed 46,700, and at 70,000 about 26,000. In both, every call had an answer or a time to retry. But at 70,000
the load's one thread was full, and up to 18 s late, so **whether the rate holds in an overload was not shown.** The load also never resends
a refused release. Its seats then stay taken, and late in the run most holds were declined, which counts as no commit.

## At full size

On a quiet machine of 32 cores, `183d7106` against `cf3f37c8`. That build has all of the above but the last step for refusals. It also has the path of bundles and other
work, so **no figure is this change's alone.**

| | Before | After | Target |
|---|---|---|---|
| `storm`: all answered, s | 0.31 | **0.39** | 0.3 |
| Bystanders' slowdown | 12 | **5.8** | 2 |
| `onsale`: the worst p99, ms. The earlier runs lost more time to the host. | 90, 464 | 79, 42 | 6 × 3.7 |
| `onsale --rate 500000`: share of the best rate | 0.65 | **0.78** | 0.9 |
| Calls with neither an answer nor a time to retry | 6,186 | 0 | 0 |

In a storm the load takes 14 cores, on the threads that also carry the bystanders' calls. We suspect that making 50,000 calls at once there is what is left of the slowdown, but have not measured it.

## A window that follows the answers

`storm --rules` took 0.47 s at full size on `a3107363`, with a slowdown of 13. Before the gate it had taken 0.20 to 0.36 s, with no worse a slowdown. **The cause below is
reasoned from the code, and neither change was timed:** five cores are full long before the window binds.

Two fronts had 1,024 appends in flight for 0.25 s, and then 2,048. If those windows were always full, an append's round trip was 14 ms, and the window was chosen for 7.

- **The gate's wait counted as a backlog,** so the gateway's [ticks](ticks.md#ticks-that-grow-with-a-backlog) could grow to 8 ms. Each window waits for a tick, so longer ticks made the wait longer.
  A loop that lets a waiting append go on now forgets its backlog. A client cannot tell the two apart, so its ticks still grow in a storm.
- **A window is now at least what the line has answered in 30 ms.** It grows while a round trip takes less, and falls back to 512 otherwise. So on the aged log, where a commit takes longer in the crowd's second, it
  is as it was. A larger fixed window would have queued 100 ms of work on a small cluster. The price is that others may wait 30 ms behind a crowd, where they waited 14.
