# The hot show: turns, groups, a gate and waves

The gate and the waves have since given way to [limits in the store](limits-and-rules.md) and [one limit on calls](client-path.md).

**The problem.** 50,000 buyers want one code. Under a plain condition one append wins each round, however many try. In
[the peers' spike](paths/spikes/peers/RESULTS.md) nearly every attempt was wasted, and buyers were still waiting after 40 s.

The figures before [waves](#bystanders-waves) are rough: single runs, three nodes and the driver on one 32-core machine that other work kept at a load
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

## Bystanders: waves

With all of the above, bystanders' p99 still rose 13 to 21 times in a storm, and 200 times in a naive one. We logged their
longest wait in each 20 ms of a storm. It was 30 to 60 ms from the first buyer to the last, and in a naive storm only in its
first quarter of a second. So they waited in no one queue. A crowd served flat out fills whichever thread is slowest, in the
client or in a node, and a closed loop does that however cheap each step is. Priorities would be needed in every one of
those queues, and in the kernel's. Doing the same work a little more slowly needs none.

| Change | Why |
|---|---|
| A client serves 16 or more who wait on one query in eight growing waves, about 50 ms apart (`Waves`) | It cannot know that 399 others have the same crowd. Random rests take them out of step. |
| The first buyer on a large limit waits 1 ms, and longer while more keep coming | Otherwise 400 clients all start four before they see the crowd. With one look of 2 ms, some storms still began unpaced. |
| The leader [disperses a line](turns.md#how-fast-it-moves) over 2 s | 40,000 naive losers each read once more when the code is used up. |
| Appends that others have passed leave the client's [limit on calls in flight](overload.md) | A server's 125 held losers could fill a limit of 32, and its bystanders then waited behind them. Found by reading; not measured alone. |

`bench storm --scale 0.25` on an 8-core virtual machine, with storms repeated in one run so that the code was compiled:

| | Storms | All answered, s | Bystanders' p99 during, ms (about 3 before) |
|---|---|---|---|
| Waves with no rests | 4 | 0.19 to 0.22 | 31 to 50 |
| Waves that grow by half, and one look | 4 | 0.36 to 0.47 | 13 to 43 |
| Waves that grow by a quarter, and the look repeated | 20 | 0.41 to 0.46 | 2.7 to 8.8, and once 35 |

At full size, on 24 cores of a 32-core machine, one run each:

| | All answered | Attempts a sale | Served in order | Bystanders' p99 before, during | Slowdown |
|---|---|---|---|---|---|
| `storm` | 0.48 s | 1.0 | 0.97 | 4.7, 7.2 ms | 1.5 |
| `storm-plain` | 2.8 s | 1.6 | 0.87 | 5.6, 6.2 ms | 1.1 |
| `storm-plain --naive` | 37 s, all 10,000 sold | 2.6 | 0.97 | 5.2, 6.2 ms | 1.2 |

**The price** is the crowd's own time: 0.48 s where it was 0.20, and 2.8 s where it was 0.84. The sizes of the waves were
chosen on this very storm, and leave little room under its half second. A client that is alone with a crowd loses up to half a
second. Smaller first groups also made the plain storm fairer between servers, from 0.52 of pairs in order to 0.87.

**Where it still misses.** On the 8-core machine the benchmark's own single storm had a slowdown of 2.2 to 12 (`storm`, 11 runs)
and 4.1 to 7 (`storm-plain`, 4 runs), over several versions of the waves. The worst moment is when the code runs out. Probably the paths
that refuse are not yet compiled then, as the effect fades when storms are repeated; a naive storm there is also too
short for its first quarter-second to fall outside the p99 (6.1).

Tried without gain: a tenth of the time between looks at the client's sockets, and a lower priority for the compilers (2.4, 2.7
and 7.9). A crowd that arrives over a second, as in `onsale`, never has 16 waiting at one of 400 servers, so waves leave it alone.
