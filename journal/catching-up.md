# Catching up stays in Raft, at a pace

## The problem

A voter that returns millions of events behind was fed by the leader as fast as the link allowed. Where the link was the
limit, every commit queued behind that stream: the median wait rose from 4.7 to 27 ms.

## Options

Four machines of 8 cores: three voters and the load. The on-sale ran at **a tenth of its scale** (12,000 appends a second),
the voter lacked 20 to 30 million full-size events, and the others' files were not cached. The machines talk through a
tunnel that carries about 225 MB/s and has long tails. One run each, except where two are given.

| Link capped at 1 Gbit/s | Events/s | Median ms, before → during | p99 in a typical second | p99 of the whole time | Longest gap |
|---|---|---|---|---|---|
| From the leader, unpaced (first 45 s) | 248,000 | 4.7 → 27 | 12 → 54 | 14 → 90 | 29 ms |
| **From the leader, paced** (first 45 s) | 188,000 | 5.9 → 8.2 | 12 → 24 | 14 → 147 | 305 ms |
| Sealed segments copied from a follower | 255,000 for the copy | 6.3 → 8.3 | 14 → 27 | 47 → 36 | 93 ms |

| No cap | Events/s | Median ms | p99 before → during → in the 8 s after | Longest gap |
|---|---|---|---|---|
| Unpaced, and ready as soon as it is right | 551,000 | 3.5 → 4.2 | 19 → 12 → 153 | 13 ms |
| **Paced, and ready near the head** | 516,000 and 525,000 | 3.7 → 3.9, 3.4 → 3.7 | 15 → 671 → 28, 9.3 → 10.6 → 8.2 | 622 and 54 ms |

The copy was a throwaway script, and the index was built only afterwards, at 1.08 million events a second. Built alongside, it
would have kept up. So on a capped link copying is a third faster than pacing, for the same waits: while a voter of three
is away, the follower's link is on the way of every commit too. That is not worth a second way into the log, with its own
rules for the tail, for crashes and for whom to believe. Raft's way already checks every batch against the hash chain, and
resumes after a crash of either end (`LongAbsenceTest`).

The price: with no leader there is no catching up, and of three voters one must then come back before the third gains more.

## How it paces

JRaft sends a message for each reply that it gets, so the leader holds back replies about entries that are long committed.
Ten times a second, `CatchUpPace` compares how soon the other followers answer with how soon they did before. Above 1.5 times
that it slows by a fifth; otherwise it speeds up. It never goes below twice the log's growth, and doubles when nothing
commits. Messages shrank from 1 MiB to 256 KiB, since a commit may queue behind one.

## Ready too early

A node was ready once it had applied an entry from after its start. That makes it right, but by then the log had grown by all
that was appended while it caught up, and fresh reads that clients sent it waited. It now also waits until it has once been
near the head.

## As far as the disks allowed

125 million small events behind, with no cap: 118 s, or **1.08 million events a second, index included.** The log arrived at 1.9
million a second, and the index set the pace. The p99 was 14 ms, against about 10 in a calm second, and the longest gap 32 ms.
After 16 s the node said that it needed 86 more, and took 102.

## Missed

- **1 million events a second** with full-size events. The tunnel was the limit, and the index never fell
  behind it. `bench catchup` at scale 0.15, with all four processes on one such machine, gave 428,000 for
  12 million full-size events and 719,000 for 30 million small ones, with its cores full; that was before pacing.
- **200 million** events need 27 GB, and these disks had 24.
- **No gap over 250 ms** failed in two of the four paced runs, once in each, and those stalls also set their p99. Only the last
  run recorded TCP's retransmission timeouts. Its three worst seconds each had some, one of them before the voter had returned, and
  no sync took 100 ms. So the tunnel is the suspect, but for the two gaps that is not shown.
- Nothing here ran at the full 120,000 appends a second.
