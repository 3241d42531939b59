# A leader that was slowest when it had most to do

On [five voters in three zones](five-voters-in-three-zones.md), `failover --faults zone` recovered from its first outage in four seconds, from its second in 37, and never from its third.
Commits stayed at 70,000 to 118,000 a second, with two or three of each machine's eight cores idle. A burst of 250,000 showed the same: 211,000 at best, and then 143,000.

## How we knew

Profiles of the leader by the clock, not by processor time, before and during the backlog.

| Thread | Keeping up | With a backlog |
|---|---|---|
| The serial step | Busy for 56% | Always busy. 21% went on waking the threads that compress, which then took its core. About half went on first reads of memory that other cores had written, and on the window's hash slots. |
| The one that answers | Busy for 21% | Busy for 85%, over a third of the time in `write` |
| Those that take in bundles | | Over a quarter of their time waiting for the fair queue's lock |
| Packets in, a second | 10,000 | 25,000 |

After 50 ms of backlog every append went through the fair queue. That gives clients turns, and so it answers each bundle in many pieces, each with a round trip.
The waking was our own doing: [compressing while a batch gathers](where-a-purchase-waits.md) had been judged only below the full rate.

## What changed

1. The serial step wakes no compressor while it has work. It loads 16 appends, and their slots in the window, before it judges the first. A small filter spares it decoding each key.
2. A fifth of a second of work may stand in front of it, in order of arrival. Only a client with more than an eighth of a batch there, and whatever is beyond that time, goes to the fair queue.
   The price: in an overload by many equal clients, a quiet one waits up to 200 ms with them.
3. The Java client takes a refusal for overload as congestion. Refused calls hold their places and give no answer, which it had read as an outage, and in an outage its limit grows fourfold each 100 ms.

| One run each | Before | 1 and 2 | All three |
|---|--:|--:|--:|
| Zone lost: the survivors' commits a second, in the worst of five outages | 79,900 | 121,500 | |
| Zone lost: calls with no answer | 644,295 | 0 | |
| 250,000 offered: the best second | 211,000 | 265,000 | 195,000 |
| 250,000 offered: over the minute | 143,000 | **111,000** | 165,000 |
| Cores that the host took from the leader | 0.1 to 0.7 | 0.1 to 0.4 | 0.9 to 2.4 |

The leaders ran on different machines, whose processors differ. Steps 1 and 2 were not run apart here. They made a lasting overload worse, which is how we found step 3.

On one quiet machine of 32 cores, all three together, in shortened runs, three each and alternately:

| | Before | After |
|---|---|---|
| `spread --rate 400000`, commits a second | 69,000 (the host took its cores); 284,000; 323,000 | 354,000; 369,000; 365,000 |
| `overload`, `shareOfPeak` | 0.37; 0.82; 0.71 | 0.87; 0.93; 0.85 |

`overload` still took over 4 s to recover after a kill, and left up to 608,000 calls unanswered. A client that had not yet called it an overload gave the new leader eight seconds of grace, and kept all the excess.
It now gives none if its demand was already rising. A unit test shows that; the scenario has not been run since.

## What is left

A lasting overload still reaches the fair queue, and the leader then commits about 60% of its best. Three ideas are untried:

- Keep the excess at the fronts, with a window of bundles for each. The fair queue would run on four machines, a refusal would cross no network, and bundles would always stay whole.
- A client that every follower has refused goes to the leader, which then had up to a tenth of all calls. It cannot tell "overloaded" from "not ready", and in the second case the leader is the right place. That needs a field on the wire.
- Hash a batch outside the serial step, which would save it 7%.
