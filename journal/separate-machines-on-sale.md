# The on-sale on separate machines

## The question

On one machine [the aged run is short of cores](where-the-time-goes.md): three voters and the load share 32, and their
threads wait for a core about as long as they run. They also share one disk, and a message arrives in microseconds. So
that machine cannot say whether five voters of 8 cores with a disk each, in three zones 2 ms apart there and back,

1. meet the target on the aged log, a worst p99 of 50 ms or 3 times the floor, from 400 servers and from 4,000;
2. carry 250,000 appends a second for a minute, with every p99 within 100 ms and the leader within 17 µs an append;
3. survive the loss of the leader's zone at the peak, with a pause of 1 s and 3 slow seconds at most.

[The last such runs](five-voters-in-three-zones.md) came before the second index, bundles and witnesses.

**The smallest cluster for it** has the five voters, and two machines for the load in each zone. At 250,000 a second the
load takes about 16 cores, and one machine's link carries under 300,000 packets a second. So three machines would be the
limit themselves, and six of 6 cores should be half idle.

**Our guess beforehand.** A front has a quarter of the clients in place of half, so it should have cores to spare, and
the crowd should wait 100 to 200 ms, mostly in its own queue. 250,000 should fail on the fronts' packets. After the loss
of a zone two fronts carry everything, as on one machine, so the backlog should take over ten seconds to drain.

## The machines

Eleven virtual machines with AMD EPYC processors: voters of 8 cores and 32 GiB in zones `a,a,b,b,c`, and two of 6 cores
for the load in each zone. We had three such clusters, one after the other. **Their figures do not compare across clusters.**

- **Traffic goes through tunnels,** which take 1 to 2.2 of a voter's 8 cores. Under load a heartbeat's round trip took 4 to
  7 ms, and 10 to 12 to a front that was full.
- **Processors differ,** by up to a factor of two, and whichever voter wins the election sets the pace.
- **The hosts have other tenants.** In the first cluster they took up to 5 cores of a machine, for minutes.

[`record.py`](paths/separate-machines/record.py) ran each machine's part, and sampled its threads and metrics each second.
[`tables.py`](paths/separate-machines/tables.py) makes the tables. Every run passed its audit.

    record.py out ./kestrel bench history --aged --nodes 5 --hosts … --zones a,a,b,b,c,a,a,b,b,c,c --host N --seed S

## The first answer: the leader

`2903aa6a` on the first cluster, with a profiler attached for 12 to 24 s of each run.

| Run | Seed | Commits a second | No answer | Else |
|---|---|--:|--:|---|
| `history --aged` | 288410937 | **59,224** | 3,145,286 | Floor 30 ms. About 110,000 a second until the host took 3 to 4 of the leader's cores. |
| `onsale --rate 250000` | 1930551284 | **159,371** | 3,455,000 | 247,000 in its best second. The leader took 36 µs an append. |
| `failover --faults zone --times 3` | 710344021 | Survivors: **96,529** | 259,142 | Pauses of 778, 648 and 856 ms; 56 slow seconds |

**Our guess was wrong: the leader gave out first, and not the fronts.** On the aged log, with nothing stolen from it, it
had 7.0 cores busy while the fronts had 4.9 to 5.7.

| Hundredths of a core, running / waiting for one | Leader, at 115,000 a second | A front |
|---|--:|--:|
| Checks | **128 / 69, on two threads** | 39 / 52 |
| The index's flushes, merges and upkeep | 78 / 69 | 113 / 36 |
| Compression's pool, and the proposer | 75 / 230 | |
| The serial step | **49 / 47** | |
| Gateway | | 77 / 106 |
| Cold look-ups | 29 / 63 | 31 / 50 |
| All threads | 529 / 856 | 386 / 428 |

A front's `upstream` took 207 ms, and the leader's stages added up to 80. We first suspected the sockets, since these
machines use BBR, but their pacing rates were 1 to 13 Gbit/s. **The rest was a queue that no stage measured,** in front of
the pool for checks. That had a thread for every four cores: six on the machine where it was tuned, and two here.

### After an election

| The new leader's first whole second | Cores |
|---|--:|
| The optimising compiler | 0.8 to 1.4 |
| Its own clients: gateway, front and polls | 0.9 |
| About 21,000 appends that it resolved alone | 0.5 |
| The collector, and flushes | 0.3 to 0.8 |

It committed 81,000 to 104,000 in that second, with 7 cores busy, while the followers had 3 to 5.

**The appends that it resolved alone were duplicates.** The frozen leader had committed next to nothing of what it was
sent. But a client that heard of the election resent all that had waited through it, even to the same front, which was just
then passing the first copies on.

## What changed

| Change | What it changed, by the count that only it can move |
|---|---|
| The Java client gives a front that answers 500 ms after an election, before it resends to it. It still leaves the old leader, or a silent or cut-off node, as soon as before. | Appends resolved alone after an election: from 23,000 to 25,000, to under 3,000 |
| A new leader's clients leave it at once, and not after 2 to 3 s, if two followers serve. | Its own appends in its first whole second: from 28,000 and 49,000, to under 500 |
| A node of 8 cores has six threads for checks. | The wait in front of them went from about 125 ms to 10 to 24. **No gain in the rate was shown:** the leader's cores are full, so the wait moved to `queue` and `replicate`. |
| The leader's `resolve` begins when a bundle arrives. | That wait is in the metrics. |

`59817ed8` has all four, which were timed only together, and background work that rests in a backlog. On the second cluster, with seed 1467205893, it
answered every call in three losses of a zone. Its pauses were 789, 657 and 722 ms, and its backlogs drained in about 5, 7 and 4 s.
**It still had 37 slow seconds.** With two fronts left, each has 6 to 7 cores busy, 2.2 of them in the tunnel. Both are
needed for every commit, and the buyers' p99 stays at 110 to 350 ms until the others are back.

### Not built

| | Why |
|---|---|
| Have followers optimise the leader's code | A log of the compiler shows that they hold `CommitLoop.sequence` and `Sequencer.admit` only at tier 2. The one flag that changes this [made failovers worse](warm-up.md#a-compiler-that-never-finishes). |
| Witnesses for warm appends | By the profile, the leader would save 7% at most. With three survivors it is the fronts that are full. |
| Move a new leader's subscriptions at once | About 0.4 cores for two seconds. A subscription that picked the frozen follower would be silent for 1.2 s. |
| Copy no index for a young log | In the first outage a voter lacked half of a log of 8 million events, so it copied an index, and was ready after 37 s. One that indexed what it lacked took 8. On a long log it never lacks half. |
| Keep clients off an overloaded leader | In the lasting overloads of `2903aa6a` they brought it 5 to 20% of all appends. In the three outages of `59817ed8`, whose client logged why it left a node, they brought it none. So we did not find what sends them there. |

## The answer

**All three parts are missed.** `cf30bc34` ran on the third cluster, whose zones were 3 ms apart, since it could do no better.
Its load and client also drove the nodes of `e82adefd`, on the same model. No profiler ran, and the empty log was left out.
Latencies are p99s in ms, and ∞ means that over 1% of a group had no answer. "No answer" includes the leader's kill.
"Stolen" is the cores that the hosts took from the five voters in the measured 30 s, and from the leader among them.

| `history --aged` | Seed | Commits a second | No answer | Floor | Worst | Cold | New leader | Reads an append | Leader, µs | Stolen |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `cf30bc34` | 902114765 | 121,329 | 0 | 7.2 | **1,212** | 344 | 9,896 | 0.11 | 42 | 4.4; 0.4 |
| `e82adefd` | 417730298 | 44,812 | 2,460,339 | | ∞ | ∞ | ∞ | 1.9 | 113 | 5.5; 0.2 |
| `cf30bc34` | 1555029163 | 121,368 | 753,766 | 6.4 | **1,036** | 1,147 | ∞ | 0.11 | 40 | 4.2; 0.2 |
| `e82adefd` | 76120954 | 98,665 | 648,794 | | ∞ | 2,097 | ∞ | 1.2 | 58 | 4.7; 0.0 |
| `cf30bc34` | 2011846307 | **103,225** | 798,829 | 6.3 | **∞** | 9,699 | ∞ | 0.12 | 46 | 8.7; 1.4 |
| `e82adefd` | 1289573410 | 26,933 | 3,083,566 | | ∞ | ∞ | ∞ | 2.9 | 180 | 5.5; 0.5 |
| `cf30bc34`, 4,000 servers | 640918872 | **92,785** | 1,455,467 | 32 | **∞** | 8,258 | ∞ | 0.15 | 57 | 4.7; 0.3 |

- In the second run of `cf30bc34`, all but 1,212 of the calls with no answer came after the leader was to be killed. Just then it lost
  4 to 5 cores to its host, and handed over by itself, so the kill hit a follower. A second voter was short of cores too.
  During that run's audit one voter's disk filled, which had 8 GB beside the model, and its recorder stopped.
- From 4,000 servers a front's gateway took 1.1 to 1.3 cores, against 0.7 to 0.9. The cluster fell behind in the warm-up.
- [`9cd4ae2e`](five-voters-in-three-zones.md) had 203 to 716 ms. It trusted one index and synced once, and ran on other machines.

**`onsale --rate 250000`,** seed 1794302658, committed **153,791** a second, and 202,000 in its best second. 3,526,866 calls got no answer, and the leader took
**38 µs** an append. That is no better than `2903aa6a` on the first cluster. The leader had 6.7 cores busy and 0.2 stolen, and its serial step was running or
waiting 97% of the time. One front was seconds behind with its reads, and had lost nearly all its clients.

**`failover --faults zone --times 3`,** seed 385526117, paused for 802, **1,062** and 751 ms. It had **71 slow seconds,** and 167,981 calls got no
answer. In the first two outages the hosts took 3 to 5 cores from the three survivors, all of which every commit needs. They committed as few as 105,328
a second. Clients then also brought the leader up to half of the appends. The third outage left four voters, and its backlog drained in about 4 s.
So three survivors carry the peak only on quiet hosts, as on the second cluster, and even there not within 100 ms.

### Where the time goes

This is the second run of `cf30bc34`, on the voters that had their cores. The limit is the floor and two round trips to a
front, or about 10 ms. Bystanders' median was 73.

| Stage, mean / p99 in ms | The 6 s before the crowd | The 3 s around it |
|---|--:|--:|
| Front: a decision's read | 3.8 / 45 | 3.3 / 41 |
| Front: `gateway` | 1.3 / 9 | 1.1 / 9 |
| Front: `resolve` | 2.1 / 11 | 3.0 / 25 |
| Front: `upstream`, which spans the leader's | 40 / 103 | 69 / 147 |
| Leader: `resolve`, with the wait for the pool | 4.4 / 32 | 9.8 / 48 |
| Leader: `queue` | 8.2 / 57 | **34 / 96** |
| Leader: `batch` | 4.3 / 19 | 5.0 / 19 |
| Leader: `replicate` | 18 / 47 | 17 / 50 |
| Within it, a sync; a round trip | 2.3 / 12; 6.7 / 44 | 2.1 / 7; 8.0 / 74 |

| Hundredths of a core before the crowd, running / waiting for one | Leader | A front |
|---|--:|--:|
| Checks | 132 / 266 | 45 / 46 |
| Gateway | | 81 / 80 |
| The index's flushes, merges and upkeep | 85 / 77 | 98 / 70 |
| Compression's pool, and the proposer | 62 / 170 | |
| The serial step | 34 / 52 | |
| All of the node's threads | 472 / 966 | 355 / 396 |
| The machine, with its tunnel and the benchmark's sweeps of the page cache, which take 50 | 600 | 550 |

- **The voters have no cores to spare.** We never saw more than about 7.3 of 8 busy. The leader's threads wait twice as long as they
  run, and its serial step is running or waiting 86% of the time. So 120,000 a second is about nine tenths of what it can do.
- **The slowest calls were those at the voter whose host took 3 of its cores.** Seconds in which its reads had a p99 of hundreds of ms set the
  worst group's figure. In the calmest seconds the buyers' p99 was still 120 to 190 ms, so quiet hosts would not have met the target either.
- **A backlog makes appends dearer.** After the kill a front read its disk 7,000 to 9,000 times a second, against 2,700, and refused
  a third of its appends as excess, which came again. A new leader committed 75,000 to 115,000 a second, so the backlog did not drain while the load ran. By then the fans'
  counts no longer fitted into the model's memory; we did not show that this was the cause.
- **Slow voters were found, but late and briefly.** A front with 2.5 to 4 cores stolen was named only after 45 s or more, and cleared 4 s
  later, once its clients had left. The reason given was its disk or its link, never its cores.

Voters of 8 cores are too small for the peak on such machines. The next question is the same with 16, and the next work is less of it on
the leader: its look-ups, its compression, and the second's worth of compiling after an election.
