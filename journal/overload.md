# Overload: a burst waits, a lasting excess is refused

**The aim.** At three times its peak the store should commit 80% of that peak, refuse the rest with a time to retry, hold no
election, and be back to normal 2 s after the load eases. The same should hold if the leader dies in mid-rush, and with clients
that are not ours. Yet a burst that it can absorb within a second or so should cost nobody an answer.

**Where it stands.** Every protocol now refuses its excess with a time to retry. The share after a kill and the time to recover are still missed, most of all over HTTP.
[The next section](#one-rule-for-every-queue) is the present design of the node. Those after it are the earlier one, and the measurements that led here.

## One rule for every queue

The node had a rule of its own for each queue: a span of arrivals for streams, a run of late requests for HTTP, counts for the pools, and none for unary calls
or for what peers forward. Now [one account](memory-account.md) bounds memory, and `LoadShedder` judges waits: on the event loops, in the pools, and at the start of a virtual thread.

| Change | Why |
|---|---|
| Unary calls and HTTP requests are read at once, and wait in the loop's fair queue | In a socket they could not be shed |
| Unary appends and reads, and HTTP counts, use no thread | Their queue stood among the virtual threads |
| A forwarded append waits in the leader's pool, undecoded | Its queue stood in the peer's socket. By reading; no run showed a gain. |
| A client's newest 64 requests are spared | A client that asks little is not the cause |
| `LargeAppendLimiter` stays | It paces the log, which no queue before it does. Its gain is [measured below](#one-client-against-the-others). |

`bench overload --scale 0.1 --pin 0-3 --warm-up 35 --seconds 8`, with the driver on the other four cores of an 8-core machine. One run a row; the peak itself varies by half between runs,
and the first rush is a smaller multiple where the second measurement was higher. "Before" has the account and the new server, but the old rule for HTTP and no shedding in the pools.
The later rows held an overloaded queue to 100 ms and spared nobody. They were not repeated on the final build.

| Client | Rule | Peak /s | First rush | Share of peak | Recovery, s | Share after kill | Recovery, s | Not sent |
|---|---|---|---|---|---|---|---|---|
| Bare streams | before | 59,138 | 3.0× | 0.82 | **never** | **0.67** | 0.75 | **154,394** |
| Bare streams | one rule | 52,512 | 2.0× | **0.72** | **2.25** | **0.47** | **4.75** | **10,764** |
| Bare streams | one rule | 56,587 | 2.8× | 0.86 | **never** | **0.64** | **5** | **88,982** |
| Unary | one rule | 46,494 | 0.8× | 0.52 | 1 | **0.27** | **never** | **565,101** |
| HTTP | before | 11,517 | 1.8× | 0.71 | **never** | 0.63 | **never** | 0 |
| HTTP | a standing queue is held to 100 ms | 18,298 | 1.1× | 0.58 | **never** | 0.65 | **never** | 0 |
| HTTP | **to 20 ms** | 14,584 | 1.3× | 0.99 | **2.25** | 0.58 | **never** | 0 |

"Never" is not within the 8 s that were watched. Every call that was sent got an answer or a refusal with a time to retry. For bare streams the new rule is no better than the old.
In the one such run that we sampled, no node held over 51 MB and no socket was full, so the calls that were not sent seem to have waited in the driver.

An HTTP client's backlog waits in its own pool of connections, where the node cannot see it, and drains only if answers are quick. So for HTTP a queue that merely
stands is shed too. Only the target of 20 ms brought a recovery. Its price is that a large pool that is always busy gets refusals, and a fifth less done.

**What went wrong.** On starved cores the fault run found that next to nothing committed over its busiest connections. In the pool a refusal used up its client's turn, what was served in order
had no time left, and a forwarded append queued and was shed twice. Now a refusal costs no turn, begun work goes first, and what has waited too much of its time is refused. [More was needed](starved-cores.md).
That was not enough: seed 532271250, beside a second cluster on 8 cores, still failed on that build, with 68 late answers and 3,775 calls that never settled.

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

The fall to under 30,000 a second after a partition, on separate machines, was not run again; slow accepting is the likeliest cause.

## After a kill

We sampled each node's counters and threads once a second. In the worse of two runs on own cores:

| Second after the kill | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Thousands committed (137 before) | 25 | 65 | 47 | 56 | 91 | 117 | 83 | 125 | 99 | 88 |
| The leader's compilers, of 3 cores | 1.15 | 0.97 | 1.32 | 1.01 | 0.74 | 0.16 | 0.35 | 0.14 | under 0.12 | 0.33 |

| Suspect | Finding |
|---|---|
| Appends go stale among retries, and need the disk | Wrong. The leader refused under 1,000 a second, repeats ended within 2 s, and the pool that reads the disk was never among the busy threads. |
| The index lags | Wrong. It was at most 4,000 events behind. |
| Two nodes do the work of three | On own cores the survivors' peak was 76% of the three's, so 80% was out of reach. On shared cores they inherit the dead one's, and it is about 100%. |
| Cold code | **The main cause.** The two survivors compile for 5 to 12 s of processor time in those 10 s. |
| Flushes | They cut commits by a third, for 3 s in every 7. So a 5 s peak, and each share, depended on where they fell. |

| Attack | Result | Kept |
|---|---|---|
| A ping no longer assembles the whole status (`Presence`) | Pings come in a rush after a failover, and the compiler built the status report into four callers on the path of every request, at 1 to 2.7 s each. Compiling took 6.5 to 9.8 s in eight runs, against 5.3 to 11.5 in seven: not clear of the noise. | Yes |
| One append in 256 goes by way of a follower, to keep its code warm | 7.5 to 12.5 s of compiling in eight runs: no gain. One in 32 did no better. | No |
| No uncommon traps | 6.7 s of compiling, and the lowest rate before the kill; one run | No |
| A flush is spread over the time that the next part takes to fill (`FlushPace`) | It takes 0.2 to 0.5 cores nearly all the time. On shared cores the rate swung by about 0.23 of its mean from second to second, against 0.36. On own cores, in one run each, it did not differ. No gain in the mean showed. | Yes |
| Reads leave a node where they queue (`SlowReads`) | The new leader's share of the reads fell to about 5% within 5 s, from 10 to 30%. No gain in the share showed. | Yes |

A flush takes no rests while a sweep is due or the filter of tags is loading, since the same thread does those.

One more cause was in the client. When the driver's collector paused it, it took the silence for an outage, which excuses any backlog for 6 s. That is the
likely reason for a recovery of 7.5 s. A client now knows its own pauses. Later runs gave the driver a larger heap, so only a test shows this.

Every finished run of this work follows, with `--warm-up 45` except in the first shared row. The machines' speed varied by a factor of two, so **they do not show that the share improved.**

| Cores | Build | Peak /s | First rush | Share of peak | Recovery, s | Survivors' peak | Share after kill | Recovery, s | Not sent |
|---|---|---|---|---|---|---|---|---|---|
| Own | before, profiled | 131,696 | 2.7× | 0.80 | 0.25 | | 0.91 | 0.5 | 0 |
| Own | flushes and reads | 146,140 | 3.0× | 1.03 | 0.25 | 110,476 | **0.53** | **5.5** | **59,832** |
| Shared | before, driver paused | 81,819 | 2.4× | **0.71** | **7.5** | | **0.65** | 0.25 | 0 |
| Shared | neither | 115,285 | 1.8× | **0.69** | 0.5 | 111,642 | 0.85 | 0.75 | 0 |
| Shared | neither | 85,828 | 3.0× | 0.95 | 0.5 | 87,644 | **0.78** | 0.5 | 0 |
| Shared | flushes and reads | 75,177 | 3.0× | 1.04 | 0.25 | 108,766 | **0.67** | 0.25 | 0 |
| Shared | flushes and reads | 84,869 | 2.7× | 0.81 | 0.5 | 88,184 | **0.72** | **3.25** | 0 |
| Shared | all three | 95,959 | 2.8× | 0.82 | 0.5 | 113,903 | **0.79** | 0.5 | **180,136** |
| Shared | all three | 111,182 | 2.3× | **0.73** | 0.5 | 99,604 | **0.64** | 1.25 | 0 |
| Shared | all three | 107,226 | 2.0× | **0.72** | 0.5 | 111,729 | 0.93 | 0.25 | 0 |
| Shared | all three, bare | 112,600 | 2.3× | **0.49** | **4.5** | 100,774 | **0.64** | 2 | **130,863** |

Two more are left out. In one the driver had a single thread, which could not keep up (0.63 and 0.37). In the other a mistake in the
benchmark left the load running during the audit, which therefore failed. The comparisons of compiling include runs that were stopped before their audit.

**When every node starts again** the cause is the same. Three voters and the fault run's load shared 8 cores, at 40,000 a second, and all were killed and
their cache dropped. The rate took about 50 s to return. The compilers had two to three cores for 40 s, and look-ups took no more than they did once warm. That log
had only 2 million appends. On a long one the filter of tags, which loads at most 200,000 a second, will matter too.

## Unary calls

A node on one core committed 30,000 unary appends a second. Offered three times that for 10 s, it went on at that rate and refused none. The queue stood in the sockets
and in the clients, waits reached their deadline of 10 s, and then **almost nothing was answered in time for the 6 s that we went on watching.**

We did not add shedding. The cheapest possible answer, to a method that does not exist, ran at about 115,000 a second where appends ran at 36,000. So at three times the peak,
refusing the excess would leave a tenth of the peak at best. It would help against a mild excess, but a call's wait in a socket cannot be seen. A client that may overload a cluster should use `Exchange`, or limit its calls in flight.

## One client against the others

Bystanders at 5,000 appends a second on an 8-core machine, while one connection did its worst for 4 s. None went unanswered, and
their rate held. They were slowed, though: the disk and the serial step are shared in order of arrival.

| The greedy client | It committed | Bystanders' median and p99, ms (p99 about 3.5 before) |
|---|---|---|
| 50,000 small appends in flight, two runs | 200,000 and 260,000 a second | 8 and 64; 7 and 43 |
| Six appends of 8 MB in flight | 190 MB a second | 111 and 284 |
| Six of 10,000 events | 960,000 events a second | 17 and 166 |

Since then large appends wait in a `SlowLane` while there are small ones: about a batch's worth is under way at once, and for half of the time. They also
cannot take the last of the room for waiting appends. On a later build and another machine, bystanders had a median of 2.2 ms and a p99 of 3.5 ms at rest:

| Greedy | Before: MB/s | Median, p99 | Two runs after: MB/s | Median, p99 |
|---|---|---|---|---|
| Six connections, 8 MB each | 220 | 60, 1,508, and **3,551 not committed** | 90 and 82 | 5.5, 45 and 6.1, 47; all committed |
| One, six of 8 MB | 75 | 3 to 4, 44 to 86 | 70 to 74 | 3 to 5, 42 to 83 |
| One, 200 of 200 KB | 79 | 3.8, 8 | 82 | 3.2, 6 |
| One, six of 10,000 events | 57 | 5.0, 31 | 53 and 58 | 6.2, 36 and 4.8, 24 |
| One, six of 8 MB, with no bystanders | 280 | | 244 and 234 | |

The median of 111 ms did not come back with one connection, even before the change: this time a connection got only 80 MB a second into a busy node, and we did not find out why.
The p99 that is left is about the time that one such append takes. It is one entry of the log, so nothing can pass it there. A limit on each client's bytes was the other option.
It would not have stopped six clients, and would slow an honest one that is far away.

Costly queries had four ways to take a thread that others need (`ExpensiveQueryTest`, `SequencerTest`):

| Where | Now |
|---|---|
| A read or a condition, in a pool | A walk that lasts 250 ms is begun again in a queue that all long walks share, with half the threads |
| A page of a streamed read or a subscription | After 50 ms it goes on in that queue, in stretches of 20 ms (`LongWalk`). A plain time limit would have made a rare match in a long log unreachable. |
| A thousand clauses on several tags each, in the serial step | Sets of bits are intersected, 64 events at a time. A budget of steps would need somewhere to send an append that exceeds it, and the window is nowhere else. |
| Finding what a loser lost to, on the thread that all losers pass | Given up after half a millisecond; that loser takes no turn |
