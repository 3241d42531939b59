# Read replicas

Four hundred application servers read far more than they write, and 595 more nodes must not cost the leader anything.
`docs/replicas.md` says what happens; this says why. The options were weighed by arithmetic. Only the chosen one was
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

`bench fleet --nodes 1000` on 32 virtual machines of 8 cores, whose traffic runs through tunnels on those cores. Every
process was small. **One run in four came to its end**, the first, with 72 MiB heaps, and passed every audit:

| Replicas | Buyers' p50 | p99 | Replica lag p99 | Leader sends | Replicas at each depth |
|---|---|---|---|---|---|
| 0 | 4.8 ms | 46.6 ms | | 5.91 MB/s | |
| 10 | 5.1 | 17.8 | 51 ms | 5.89 | 10 |
| 148 | 5.0 | 26.5 | 58 | 5.99 | 16, 128, 4 |
| 595 | 4.9 | 42.6 | 85 | 6.03 | 16, 128, 451 |

Then 58 nodes were killed and 57 cut off, 58 of them inner nodes. All had healed 8.3 s after the faults ended, to one hash,
and no subscriber saw a gap or a duplicate. A replica used 0.12 cores and at most 187 MiB, a server 140 MiB, a voter 202.

The slowdown of 0.92 says little. The p99 rose from stage to stage, and was worst in the last, which had no replicas. In
a later run the leader stopped for a full collection of 50 ms every 3 s, which is enough to set the p99. The p50 is the
better evidence that replicas cost the buyers nothing.

The other three runs had 68 MiB heaps, and each ended when **the leader ran out of heap**, in the last stage or the one
before. With 595 replicas, before that, they gave a lag p99 of 268 ms (with the leak below), 99 and 103 ms, and the last two
stayed within 197 MiB. In the one with a log of collections, the leader's live heap grew from 34 to 55 MiB over four stages.
What grows is not known. Until it is, a leader of 400 clients needs more than a small heap.

At the full rate (`--large --rate 120000`, 40 servers, a machine for each voter and replica) five voters on these machines
were overloaded with or without 10 replicas: 106,000 appends a second with them, 100,000 without, and waits of seconds.
A replica used 0.9 cores and lagged by 92 ms at p50 and 1.2 s at p99. The audits passed.

## What went wrong

- A client subscribes before it has heard of any replica, and a subscription stays where it is. All 400 would have stayed
  on the voters. They now move when a replica is known.
- A leader with a 72 MiB heap ran out of it in the stage in which a follower restarts. Sixteen messages of 1 MiB were allowed in
  flight to it, each held twice. Their size now follows the heap.
- Nodes grew to 880 MiB once old segments were read with direct I/O. Java borrowed a native buffer for each read, and
  did not free those that were unaligned.
- Wrong guess: that the leader ran out of heap only because the audit reads pages of 3 MiB. With pages of 256 KiB it ran
  out again.
