# Overload: a burst waits, a lasting excess is refused

**The aim.** At three times its peak the store should commit 80% of that peak, refuse the rest with a time to retry, hold no
election, and be back to normal 2 s after the load eases. The same should hold if the leader dies in mid-rush, and with clients
that are not ours. Yet a burst that it can absorb within a second or so should cost nobody an answer.

**Where it stands.** With cores of its own a healthy cluster keeps 83 to 93% of its peak, with our client or without. No run had an
election that the kill did not cause. **The aim is still not met reliably**: the share after a kill is usually missed, and recovery often takes over 2 s.

## What made it collapse

Each of these makes a request cost more, or adds requests, the longer the queues are.

| Cause | How we knew | Remedy |
|---|---|---|
| The node's queue stood in its sockets, where it has no age, and a loop could run tasks for a second without reading or writing | With bare clients: whole seconds with no answer, waits of 19 s, and no refusal | Streams are read at once into a `Backlog`, and take turns (`Rota`) |
| A busy loop accepted about five connections a second, and a client that heard nothing for 10 s connected again | Accept queues of 150 to 200 stood on every node; for a minute a quarter of the appends went through followers, which costs the leader more | Connections are accepted on a thread of their own |
| The client sent every new call at once | Waits grew by a second every second; 0.37 to 0.64 of the peak, and no recovery | `Throttle` |
| A call that the client was going to refuse had been built, encoded and queued first | The client's thread was full while the nodes idled | It is refused on the caller's thread, before anything else |
| Calls were sent in order with their time nearly up | In the fault run at full cores: 3.5 attempts a commit | Such a call is refused unsent |
| A busy node looked like a failed one | Up to 18,000 reads a second sent twice, and 4,900 questions a second about who leads | Patience grows with the answers' times |
| The door refused the appends of clients that were holding back already | 45,000 resends a second | A stream with under 24 KiB waiting is spared |
| After a hiccup the client's limit grew by 80 calls a second | By reading; a busy client would need 12 s | It grows in proportion |
| A decision's key was made before it queued, and an old key is looked up on disk | By reading; not measured | It is made when the append is |

## In the node: by the span of the queue

| Option | Verdict |
|---|---|
| Bounds on bytes alone, as before | They are behind the door, and the queue was in front of it |
| Refuse whatever has waited a second | It would refuse the tail of a large burst, and everything after a pause of the process |
| Refuse once the queue has not been empty for a second, as routers do | A bulk loader's queue is never empty |
| **Refuse when a stream's queue spans a second of arrivals** | Chosen. A burst stops arriving, so it is served however long that takes. |

From then on the stream keeps only its last 50 ms. The excess is refused unparsed, so the earlier belief that a refusal costs most
of a read was wrong. It is judged for each stream, so a greedy client is refused and a modest one is not.

A first version went back to its sockets every 10 ms, and the passes over 400 of them took half of the loop's time. A shift now
lasts four times as long as the pass before it.

## In the client: by whether the backlog drains

`Throttle` sets no limit until answers are slow. It then shrinks the calls in flight by a quarter every 100 ms, down to 32. A
decision waits before its read, and its append never waits, so no read goes stale in a queue. It judges by the mean, retries
included. Judging by the quickest answer, as a router would, never recovered: there are several queues, and new calls can be quick
on one node while old ones wait among the retries.

| When to refuse | What happened |
|---|---|
| Never | By arithmetic, the backlog of a 10 s rush takes 40 s to clear at half load |
| After a wait of 1/40 of the timeout | An on-sale at capacity turned away 650,000 buyers who had 29 s left |
| When the backlog grows by 2 s of work within 4 s, until the queue is short | At capacity with a leader frozen three times, 26,000 refusals, long after the cause had gone |
| **The same, but not just after a change of leader, and only while demand exceeds what is served by a quarter** | 3,700 in a like run, which committed 83% of what was offered; waits reached 10 s of 30 |

The last is the default (`Overload`). An excess of less than a half is refused only once waits reach a third of the timeout, so
it is not recovered from within 2 s.

## Measurements

`bench overload`, 400 servers. Misses are in bold, and every run that finished since the rules above took their final form is here.
"Own" gave each node three cores of a 32-core machine (`--pin 0-2/3-5/6-8`). "Shared" gave the three nodes four cores of an 8-core
virtual machine between them (`--pin 0-3`), and the driver the rest. Only the last rows have the thread that accepts connections.

| Cores | Client | Peak /s | First rush | Share of peak | Recovery, s | Share after kill | Recovery, s | Calm p99, ms | Not sent |
|---|---|---|---|---|---|---|---|---|---|
| Own | ours | 169,367 | 3.0× | 0.83 | 0.25 | **0.53** | 0.5 | 85 | **286,759** |
| Own | bare | 166,059 | 2.9× | 0.93 | **2.25** | **0.28** | **3.75** | 63 | **196,048** |
| Shared | ours | 71,785 | 3.0× | 0.82 | **2.25** | **0.72** | 0.75 | 735 | 0 |
| Shared | ours | 64,497 | 3.0× | 0.88 | **3** | **0.61** | 0.5 | 250 | 0 |
| Shared | ours | 50,737 | 3.0× | **0.79** | 1 | 0.84 | 0.5 | 270 | 0 |
| Shared | ours, profiled | 68,563 | 3.0× | 0.94 | no yardstick | **0.65** | no yardstick | refusals | 0 |
| Shared | ours, 20 s | 76,488 | 2.4× | **0.77** | **4.25** | **0.72** | 1.5 | 42 | 0 |
| Shared | bare | 71,996 | 2.0× | 0.81 | **2.5** | **0.61** | **4.5** | 493 | 0 |
| Shared, accepting | ours | 72,882 | 1.4× | 0.81 | 1.75 | **0.48** | 1 | 156 | 0 |
| Shared, accepting | ours | 68,296 | 3.0× | 0.90 | **2.75** | **0.25** | 0.75 | 1,632 | 0 |
| Shared, accepting | ours | 59,930 | 2.6× | 0.93 | **5.75** | **0.41** | 0.5 | 1,922 | 0 |
| Shared, accepting | bare | 82,441 | 3.0× | **0.57** | 1.75 | **0.54** | 1 | 389 | **118,998** |
| Shared, accepting | bare | 91,549 | 2.8× | **0.45** | **3** | **0.35** | 1.25 | 256 | **476,475** |
| Shared, accepting | bare | 79,286 | 2.8× | **0.46** | **4.25** | **0.43** | 1.75 | 160 | **262,495** |

Before this work the one run with 400 servers had shares of 0.28 and 0.09, and 3.6 million calls unanswered. Of ten runs of the steps
between, two met every target, but against a calm p99 of over 500 ms, and the worst had 0.53 and 0.26 and did not recover.

- The last six runs are worse than those before them, though every client now reaches the leader. Their build has other changes too,
  and the cause is not known.
- "Not sent" is calls that the driver never made, with 500,000 open. At these rates the 1.5 s for which a rush may still be a burst
  piles up more than that. Every call that was made got an answer, or Refused with a time to retry.
- The first rush is less than 3× when the peak was higher at its second measurement. The rush with the kill is always 3×.
- With bare clients the followers serve reads whose appends the leader then refuses. On shared cores that takes the leader's time.
- A high calm p99 makes recovery easy. On shared cores the index's flushes took 7 to 24% of the nodes' time in any 10 s, and the
  compilers 7 to 35%. For seconds at a time they leave less than half of the peak, which is measured over only 5 s.

**What remains.** After a kill two nodes do the work of three, and the new leader's code is cold. In the worst run it also refused
40,000 appends a second for 9 s, which is just the trickle of retries that 400 clients allow themselves. Whether its index lagged or
those appends had grown stale enough to need the disk was not established. Flushes do not yield to requests. The fall to under
30,000 a second after a partition, on separate machines, was not run again; slow accepting is the likeliest cause.

## One client against the others

Bystanders at 5,000 appends a second on an 8-core machine, while one connection did its worst for 4 s. None went unanswered, and
their rate held. They were slowed, though: the disk and the serial step are shared in order of arrival.

| The greedy client | It committed | Bystanders' median and p99, ms (p99 about 3.5 before) |
|---|---|---|
| 50,000 small appends in flight, two runs | 200,000 and 260,000 a second | 8 and 64; 7 and 43 |
| Six appends of 8 MB in flight | 190 MB a second | 111 and 284 |
| Six of 10,000 events | 960,000 events a second | 17 and 166 |

Costly queries had four ways to take a thread that others need (`ExpensiveQueryTest`, `SequencerTest`):

| Where | Now |
|---|---|
| A read or a condition, in a pool | A walk that lasts 250 ms is begun again in a queue that all long walks share, with half the threads |
| A page of a streamed read or a subscription | After 50 ms it goes on in that queue, in stretches of 20 ms (`LongWalk`). A plain time limit would have made a rare match in a long log unreachable. |
| A thousand clauses on several tags each, in the serial step | Sets of bits are intersected, 64 events at a time. A budget of steps would need somewhere to send an append that exceeds it, and the window is nowhere else. |
| Finding what a loser lost to, on the thread that all losers pass | Given up after half a millisecond; that loser takes no turn |
