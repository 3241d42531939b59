# Read replicas

Four hundred application servers read far more than they write, and 595 more nodes must not cost the leader anything.
`docs/membership.md` says what happens; this says why. The options were weighed by arithmetic. Only the chosen one was
built and measured.

## Who feeds them

At 2,000 appends a second the log grows by 1.3 MB/s, and at 120,000 by about 80 MB/s.

| Way | The leader sends, with 595 replicas | When a node dies |
|---|---|---|
| Raft learners | 599 copies: 780 MB/s even scaled down | nothing to do |
| All follow the four followers | 4 copies, but each follower 149 | 149 move at once |
| A tree that the leader plans | 4 copies, and a report from each replica | the plan is lost with the leader |
| Gossip of batches | 4 copies; each replica gets most batches twice or more | nothing to do |
| **A tree that arranges itself** | 4 copies | its 8 children move, and take their branches along |

Each node knows only its parent and its children. Twice a second a summary of fixed size flows up (how many replicas, eight
of them at random, the shallowest vacancy), the voters swap theirs, and the sum flows down again. That one summary serves
joining, rebalancing and clients. Cycles are refused by the path of ancestors that comes down with it.

A joiner that meets stale summaries lands too deep, so every replica moves up when it hears of room. With a fan-out of 2,
26 replicas started at once reached depth 7, and had the best possible shape (2, 4, 8, 12) 8 s later, after 7 moves.

## A voter feeds one

Followers first fed four replicas each, and at the full rate that slowed three voters fourfold (below). Nothing is shared between children: for each,
the follower reads the entries from its log, copies them twice, and on a real network compresses them, on the cores that answer every decision's read.
Sharing that work would need children that ask in step, and would still send four copies. So a voter now feeds one replica, which fans out.

Ten replicas of three voters, at 4,800 appends a second on one busy machine, where nothing is compressed. A follower, for each event:

| Its children | Bytes sent | Bytes allocated | µs |
|---|--:|--:|--:|
| 4 | 1,586 | 12,800 | 81 |
| 1 | 407 | 5,400 | 67 |

Subscribers' p99 was 49 and 47 ms. The first run also had the older subscriptions, which ran on the replicas in both. The tree is one level deeper.
The full rate on separate machines has not been run since.

## Pull, and in waves

A child asks for what follows its last entry, and the answer waits until there is something. The request is the flow
control, the sign of life and the comparison of hashes all in one, so a replica needs no chain watch of its own. A
voter's asks every other voter each second; 595 of those would have been 595 connections to the leader.

The leader seals several hundred batches a second at this load. Passing each on by itself would wake five threads in each of 595
processes that often. So the voters' children ask at most every 10 ms, and everything below moves in those waves.
Pausing at every level would add that much lag at each, and save nothing.

One request at a time bounds the rate by the size of an answer. At 1 MiB, the children of a follower on a starved machine fell
13 s behind at the full rate. An answer now starts at 128 KiB, doubles while the child comes back within half a second, and
halves when it does not. The first cap, 8 MiB, was a trap: links compress only frames up to that size, so a child that was
far behind got half the speed. It is 4 MiB.

## Serve first, write later

A replica applies and hands on what it gets from memory, and writes four times a second. Syncing first would put one sync
into the lag for every level, and 30 replicas on one disk would ask it for 3,000 a second. Nothing is promised about a
replica's disk: after a restart it must reach a fresh head anyway.

## Knowing that a parent lags

Silence finds a dead parent. It does not find one that answers promptly while it is cut off from the leader, or sits in a
cycle. Having every replica ask for a fresh head now and then would, but that load on the leader grows with the fleet. So only
voters with children ask, twice a second, and each answer down the tree says how long ago its sender was known to be up to
date. That figure chooses parents. No answer to a client depends on it.

A parent can also be up to date and still feed too slowly. Being far behind does not show that, since a new replica is too.
A replica that is 2 s staler than its parent, and further behind 3 s later, moves and avoids that parent for a minute.

## Where a client reads

A client never reads older than what it has seen, so right after its own append a replica would keep it waiting for the
lag. The reads of a decision therefore go to a follower when they are `fresh` or need something from the last 100 ms, and
to a replica otherwise, joined by a follower after 5 ms. A very busy server thus decides on followers, and its subscriptions and other reads still use
replicas.

## Measured

Every run is listed. Several machines means virtual ones of 8 cores, whose traffic runs through a tunnel on one of those
cores. Their hosts took up to a third of some machines' time ("steal"), and that shows in the figures.

### 1,000 nodes

`bench fleet --nodes 1000 --voter-hosts 2`, on 30 machines. Of four earlier runs only one ended (lag 85 ms, a voter at 202 MiB);
in the others the leader [ran out of heap](small-nodes.md). All three runs since then ended, passed every audit, and answered every call.
In each, 51 nodes were killed and 50 cut off, over half of them inner nodes. The 595 stood 16, 128 and 451 deep.

![Latency, lag and the leader's traffic by the number of replicas](fleet.svg)

The latest, at `42792f3` with seed 2235, met every target. Times are in ms, and stages in the order in which they ran.

| Replicas | Committed a second | Buyers' p50, p99 | Crowd's p99 | Subscribers' p99 | Lag p50, p99 | Leader sends | Steal: leader's machine, the other voters' |
|---|---|---|---|---|---|---|---|
| 10 | 2,020 | 9.4, 73.2 | 119 | 38 | 13, 29 | 5.47 MB/s | 13%, 0% |
| 148 | 2,005 | 7.7, 46.7 | 20 | 32 | 15, 36 | 5.57 | 7, 2 |
| 595 | 2,011 | 9.1, 57.0 | 34 | 62 | 19, 88 | 5.58 | 19, 1 |
| 595, with faults | 1,981 | 9.9, 74.8 | | **3,551** | | | 23, 0 |
| 0 | 1,995 | 10.0, 62.0 | 54 | 30 | | 5.49 | 17, 4 |

That is a slowdown of 0.92 and an egress ratio of 1.02. All had healed after 6.2 s. The largest voter took 189 MiB, the largest
replica 172 and the largest server 116. With 595, the lag's p99 was 86 ms on the median machine and 130 on the worst, and a replica used 0.12 cores.

- **Read the slowdown as "none that shows through the noise".** The leader's machine lost about as much time in the two stages that are
  compared, but it was never quiet. Against the best stage, that with 148 replicas, the p99 with 595 was 1.22 times as long.
- In the first stage the code was cold, one of the servers' five machines lost 31% of its time, and calls started 11 ms late at p99.
- Faults cost subscribers seconds, though no gap and no duplicate. That fits a cut-off replica, which waits 2 s or more before it
  looks for another parent; the run does not say whose subscribers they were.
- A trial before it, with 40 nodes on two machines at `01c442b`, passed too: slowdown 1.12, lag 44 ms, egress ratio 1.03.

The two runs before:

| Replicas | Buyers' p50, p99 (ms) | Lag p99 | Leader sends | Buyers' p50, p99 | Lag p99 | Leader sends |
|---|---|---|---|---|---|---|
| | **`f4bcc54`, seed 1831** | | | **`67b8594`, seed 1919** | | |
| 10 | 4.8, 17.5 | 19 | 5.66 MB/s | 9.5, 82.7 | 89 | 5.47 |
| 148 | 4.4, 24.0 | 36 | 5.80 | 9.2, 70.8 | 125 | 5.61 |
| 595 | 4.6, 27.9 | **498** | 5.75 | 11.9, 69.1 | 148 | 5.48 |
| 595, with faults | 4.4, 44.1 | | | 14.3, 122 | | |
| 0 | 4.6, 35.2 | | 5.81 | 15.8, 110 | | 5.48 |
| Healed after | 9.3 s | | | 10.3 s | | |
| Largest voter, replica, server | 197, 180, 118 MiB | | | 190, 173, 117 MiB | | |

- The first run missed the lag. One machine with 31 replicas lost 20 to 31% of its time and had almost none to spare, which is
  the likely cause. The bench has reported the lag by machine since: 134 ms on the median one and 399 on the worst.
- **The slowdowns of 0.79 and 0.63 flatter the fleet.** The yardstick came last and had the worst p99. In the second run the
  voters' machines lost from 1 to 24% of their time, the most at the end. Against the stage with 10 replicas, the p99 with 595
  was 1.59 and 0.84 times as long, and the p50 0.94 and 1.25.
- The second run's waits were twice the first's. Its machines were more starved, but its voters also used a third more processor
  time. How much of that is the build was not separated.

### 150 nodes on one machine

| | Committed a second | Buyers' p99, with 85 replicas and with none | Lag p99 | Healed after |
|---|---|---|---|---|
| 24 cores | 2,000 | 166 and 10 ms: **a slowdown of 16** | 135 ms | 4.6 s |
| 8 cores | 881 | 25.6 s and 182 ms; 520 calls unanswered | over 20 s | 29 s |

Both passed every audit. Here the replicas take their 13 cores from the machine that the voters are on.

### 10 replicas at 120,000 appends a second

`bench fleet --large --rate 120000`, a machine for each voter and replica, and five for the servers.

| Voters, servers | Committed a second | Buyers' p50, p99 | Lag p50, p99 | |
|---|---|---|---|---|
| 5, 40 | 106,000 | seconds | 92 ms, 1.2 s | An earlier build |
| 3, 40 | 122,936 | 91, 2,408 | 68 ms, 13.5 s | Answers of 1 MiB; a follower lost 30% of its time. Stopped after one stage. |
| 3, 10 | 121,139 | 56, 362 | 40, 972 ms | Answers of 8 MiB, uncompressed. Stopped after one stage. |
| 3, 10 | 120,968 | 30, 300 | 65, 677 | `67b8594`. With no replicas 18, 76. With faults 9,403 calls were not sent. |
| 5, 10 | 120,868 | 16, 117 | 27, 131 | `67b8594`. With no replicas 15, 81: a slowdown of 1.45. With faults 20, 108, and every call answered. |

Every stage that is reported passed its audit. With three voters, two followers answer every decision's read and feed eight
replicas, and their machines were 65 to 80% busy. So use five. A replica used 1.4 cores. Without
replicas, the subscriber of the whole log fell 16 to 28 s behind; with them, under 1 s.

The tunnel carried 160 to 250 MB/s on one connection and 480 to 990 on three or four, so its bandwidth was not the limit: a copy
of the log is 72 MB/s before compression. Its rate of packets is one, which is why these runs have few servers. With 200 clients
on one machine at half the rate, that machine's tunnel took 97% of its core and dropped packets, and TCP's round trip was 10 ms
on the median connection and 56 ms on every tenth.

### The on-sale on separate machines, without replicas

`bench onsale --connect --warm-up 30 --seconds 30` at `67b8594`, with the driver on one more machine. "Zones" adds 1 ms to all that
each voter sends, and so 2 ms to a round trip between two. Single runs on differing machines; every audit passed.

| Committed a second | Voters | Bystanders' p50 | p99 of sales, refusals, bystanders | |
|---|---|---|---|---|
| 24,000 | 3 | 11.8 ms | 26, 210, 323 | |
| | 3, zones | 13.4 | 31, 50, 32 | The driver's tunnel took 74% of its core |
| | 5 | 10.1 | 26, 40, 25 | |
| | 5, zones | 14.9 | 29, 110, 44 | |
| 60,000 | 3 | 29 | 231, 429, 113 | The driver's two threads were full; later runs had four or five |
| | 3 | 40 | 362, 679, 591 | A follower lost a third of its time, and clients shed 3,504 calls |
| | 3 | 39 | 287, 333, 322 | |
| | 3, zones | 43 | 322, 371, 354 | The driver's tunnel was full |
| | 5 | 56 | 260, 434, 696 | That follower again; 3,298 shed |
| | 5, zones | 52 | 309, 555, 457 | |

The lower half measures the tunnel: with the servers on five machines, twice that rate had a p50 of 15 to 18 ms.

## What went wrong

- A client subscribes before it has heard of any replica, and a subscription stays where it is. All 400 would have stayed
  on the voters. They now move when a replica is known.
- A leader with a 72 MiB heap ran out of it in the stage in which a follower restarts. Sixteen messages of 1 MiB were allowed in
  flight to it, each held twice. Their size now follows the heap.
- Nodes grew to 880 MiB once old segments were read with direct I/O. Java borrowed a native buffer for each read, and
  did not free those that were unaligned.
- Wrong guess: that the leader ran out of heap only because the audit reads pages of 3 MiB. With pages of 256 KiB it ran
  out again.
