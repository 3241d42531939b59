# The hot show: turns, groups, and a gate

**The problem.** 50,000 buyers want one code. Under a plain condition one append wins each round, however many try. In
[the peers' spike](paths/spikes/peers/RESULTS.md) nearly every attempt was wasted, and buyers were still waiting after 40 s.

All figures here are rough: single runs, three nodes and the driver on one 32-core machine that other work kept at a load
of 45 to 120. Counts carry over to a quiet machine better than times do.

## Plain conditions: four designs

- **Turns**, in the store: losers' Conflict answers are held back and released one at a time. It works with any client.
- **Groups**, in the client: decisions that wait on one query are decided in sequence from one read and sent together.

`bench storm-plain --scale 0.2 --seconds 12`: 10,000 buyers, 80 servers, 2,000 uses. `--naive` leaves groups out, and
`--node-arg=--held-conflicts=0` leaves turns out.

| | Sold | All answered | Attempts a sale | All conflicts | Served in order | Bystanders' median, before and during |
|---|---|---|---|---|---|---|
| Neither | 374 | not in 12 s | 35.7 | 712,045 | 0.52 | 2.9, 95 ms |
| Turns only | 2,000 | 7.0 s | 2.4 | 10,783 | 0.97 | 2.1, 2.1 ms |
| Groups only | 2,000 | 1.6 s | 5.8 | 98,307 | 0.52 | 3.5, 138 ms |
| **Both** | 2,000 | 0.96 s | 1.6 | 5,578 | 0.52 | 3.1, 6.4 ms |

Turns remove the waste but sell one ticket a commit. Groups sell up to 125 a commit, but every other server's group is still
sent and lost in each round, and bystanders pay for it. So both stay, and either can be had alone with the flags above.

At full size, both together answered everyone in 1.3 s with 1.5 attempts a sale (6.0 s and 1.8 in a run at a load of 89).
Turns alone sold 8,876 in 40 s, with 2.8 attempts a sale and 0.90 of pairs in order.

**The price of groups** is the order of arrival. It holds within a server, but a server's whole queue goes in its one turn,
so between servers it is a lottery. And when a member loses on a clause of its own, such as its seat, all later members fall
with it and go again.

## Limits: the refusals were the cost

With `tolerate` no winner ever conflicted, from the first run. We guessed that 40,000 doomed appends would be the cost. They
were not: most late buyers already saw "used up" in their first read. The cost was those buyers' two reads each, one to
decide and a fresh one to confirm, with all 50,000 purchases under way at once.

`bench storm --rate 5000`, processor time during the storm:

| | All answered | Driver | Three nodes |
|---|---|---|---|
| Every buyer at once (with a profiler on the driver) | 2.0 s | 7.4 s | 8.0 s |
| **Through a gate** | 0.88 s | 3.5 s | 3.1 s |

A client's gate starts four decisions on one large limit, and one more for each sale, so it doubles each round. Once a buyer
hears "used up", all who wait share fresh reads and skip the first read. At full size, in a quieter minute, everyone was
answered in 0.37 s with 1.0 attempts a sale.

Considered and not built:

- **A fixed number at a time.** It would cap a lone busy client at that number a round trip.
- **Groups for limits too.** One taken seat would fail every later member, and they have no need to see each other.
- **Confirming only the limit's own counts.** A rule may ask for something else once its other facts have changed, so that
  "no" might never have been true at any one moment.

## Missed

Bystanders' p99 should at most double. It rose 7 times in `storm` (23 to 167 ms) and 2.5 times in `storm-plain`. The 400
servers share eight threads in the driver, which used 9.7 cores during `storm`, so those were probably full. How much of the rise is
that, and how much is the nodes' queues, has not been measured on a quiet machine.
