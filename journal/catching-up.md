# Catching up stays in Raft, compressed and at a pace

A node that is far behind now [copies files](copying-files.md) first. This is how it fetches the rest.

## The problem

A voter that returns millions of events behind should take in a million a second, index included, and commits should hardly
notice. Fed as fast as the link allowed, it made every commit queue behind that stream: the median wait rose from 4.7 to 27 ms.

Unless said otherwise, the runs had four machines of 8 cores, for three voters and the load. The on-sale ran at **a tenth of its
scale** (12,000 appends a second), the voter lacked 20 to 30 million full-size events, and the others' files were not cached. The
machines talk through a tunnel that carries about 225 MB/s, and share their hosts, so their speed varies by a factor of two.

## Two ways

| Link capped at 1 Gbit/s, one run each | Events/s | Median ms, before → during | p99 | Longest gap |
|---|---|---|---|---|
| From the leader, unpaced (first 45 s) | 248,000 | 4.7 → 27 | 14 → 90 | 29 ms |
| From the leader, paced (first 45 s) | 188,000 | 5.9 → 8.2 | 14 → 147 | 305 ms |
| Sealed segments copied from a follower | 255,000 for the copy | 6.3 → 8.3 | 47 → 36 | 93 ms |
| **From the leader, paced and compressed** | 512,000 | 8.6 → 11.3 | 21 → 36 | 27 ms |

The copy was a throwaway script ([how to repeat it](paths/segment-copy/README.md)), and the index was built only afterwards. It was a third faster than pacing, for the same
waits, and compressing would speed it up as much. But while a voter of three is away, the follower's link is on the way of every
commit too. A third is not worth a second way into the log, with its own rules for the tail, for crashes and for whom to believe.
Raft's way already checks every batch against the hash chain, and resumes after a crash of either end (`LongAbsenceTest`).

The price: with no leader there is no catching up, and of three voters one must then come back before the third gains more.

## How it paces

JRaft sends a message for each reply that it gets, so the leader holds back replies about entries that are long committed.
Ten times a second, `CatchUpPace` compares how soon the other followers answer with how soon they did before. Above 1.5 times
that it slows by a fifth; otherwise it speeds up. It never goes below twice the log's growth, and doubles when nothing
commits. Messages shrank from 1 MiB to 256 KiB, since a commit may queue behind one.

A node was at first ready once it had applied an entry from after its start. That makes it right, but by then the log had grown,
and the fresh reads that clients sent it waited: the p99 was 153 ms in the 8 s after. It now also waits until it has once been
near the head.

## One bottleneck after another

| Found in the profile | Change |
|---|---|
| The link | Frames of 128 KiB or more are compressed with LZ4, four at a time, unless they stay on one machine (`Packing`) |
| Two thirds of the follower's log writer went on getting fresh pages for the cache | Segments of old events are dropped from the cache, so its pages are used again and the index keeps its own |
| The indexer read the log, spelled names and woke the subscriptions' thread itself | Another thread reads and spells ahead, which took adding from 0.70 to 0.53 µs an event; nobody is woken in vain |
| A flush read its elected tails one by one, and compaction ran against its cap | When behind, many threads read, and [the cap rises](index-compaction.md#its-pace) as files pile up |
| The pace collapsed while the follower's JVM was cold, and took 3 s to recover | A pace that is not used is kept |
| The leader waited for each 256 KiB from its disk | It reads a megabyte |

*Wrong guesses.* Touching each name's list ahead of time, as is done for its slot, made the indexer slower in five pairs of runs out of six. Electing
fewer tails in a hurry left them three times longer than `ReadCostTest` allows, and was dropped.

## Figures

Every run is listed. Each counts from the start of the process, which took 3 to 5 s before any event arrived.

| 20 million full-size events | Events/s | Once under way | p99 ms, before → during | Longest gap |
|---|---|---|---|---|
| Before these changes | 648,000; earlier 516,000 and 525,000 | 770,000 | 46 → 183 | 35; earlier 622 and 54 ms |
| With the first of them | 980,000; 964,000; 975,000 | 1.1 to 1.4 million | 38 → 22; 9.9 → 14; 29 → 19 | 15; 19; 18 ms |
| With more, on hosts that had become busier | 808,000; 845,000; 898,000; 580,000 | 0.7 to 1.2 million | at most 1.2 times | 24; 14; 26; 52 ms |
| With all, on those hosts | 753,000 | 0.9 million | 17 → 19 | 28 ms |

So the later changes show in the profiles and in timings of the indexer alone, but not in these totals.

**200 million small events,** at 7,200 appends a second: 205 s, or **990,000 a second.** The log had arrived after 81 s, and
the index set the pace. The p99 was 20.9 ms before and 20.6 during, and the longest gap 55 ms. The node refused 15,554 reads, and
answered the first ones after that rightly. After 16 s it said that it needed 160 more, and took 189.

**At the full 120,000 appends a second,** with all four processes on 24 cores of one machine: 675,000 a second, and a longest
gap of 36 ms. The two voters were overloaded before the third returned (a p99 of 4 s, and 48,000 calls refused), so its slowdown of 1.14
says little. With everything on 8 cores, at a twentieth of the rate, it was 402,000 a second and a slowdown of 11.

## On one machine

With three voters and the load on 32 cores, at the full rate, the p99 went from 19 to 735 ms. We sampled every thread's time on a core
and in the queue for one, and timed a small sync of our own on the same disk.

**It is the cores.** The median sync stayed under 1.3 ms. The two voters and the load use 23 of the 32 before the third returns, 4 of them
for the follower's first look-up of each fan and seat. Catching up costs about 6 µs an event on a machine that full, so a million a second takes six more:

| Flushing the index | Adding to it | Writing the log | Checking the chain | Compiling | Compaction | Receiving | The rest |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 1.8 µs | 1.1 | 0.85 | 0.5 | 0.5 | 0.4 | 0.35 | 0.7 |

The waits began with the start, when touching the heap took 7.5 cores, and were 60 to 160 ms while the voter took up to 1.2 million
a second. Then other work took six cores. The pace fell to its floor, where the voter used only two, and the p99 still rose to seconds.
So yielding has little left to give, and it prolongs the time in which two nodes answer the reads of three. At the floor the voter needs as
long to catch up as it was away, and the benchmark then fills an 80 GB disk first.

These runs had everything on 8 cores, at a tenth of the rate, with 10 million events missed. Only the last of the last row was audited.
The host grew busier from row to row; the first row's second and third runs alternated with the last row's first two.

| | Seconds | p99 ms, before → during |
|---|---|---|
| **As it is** | 24, 26, 24 | 12 → 42; 21 → 47; 15 → 51 |
| The returning process put at idle priority from outside | 26 | 13 → 11 |
| That, and no pace | 26 | 13 → 12 |
| The heap touched during the start, by `madvise` | 25 | 16 → 37 |
| The same by atomic writes, which we did not want in the end | 21, 23 | 19 → 62; 16 → 92 |
| Those two at idle priority (the first two with a profiler) | 39; 38, 32, 28 | 24 → 28; 19 → 38, 17 → 14, 19 → 18 |
| The node puts itself at idle priority while it gains, and touches its heap first | 39, 35, 48 | 36 → 21; 27 → 18; 23 → 20 |

**Idle priority hides a catch-up from the buyers, and we [took it out again](paths/spare-cores/README.md).** At the full rate the p99 stayed
between 25 and 350 ms in nearly every second, much as before the return. But in three runs out of three the voter had not caught up after 100 s, when commits collapsed, most likely on a full
disk. A run at the usual priority was ended after about 70 s, not caught up either; its host was busy. A killed node
took 8 and 15 s to be ready in `history`. And on cores that other programs filled, a restart that a majority was waiting for stopped
commits for 48 s. A voter that is away is a risk, and a better p99 on a shared machine does not pay for that.

*Wrong guesses.* The disk. That a rule of gaining on the log would be enough: it bounds the time, at a bound that nobody wants. That
touching the heap during the start would shorten it: `madvise` holds the lock on the process's mappings, which a starting JVM keeps changing.

## The index is not the limit

We had meant to share a part's names among several writers. Timed alone on a quiet machine of 8 cores, the one writer takes 0.35 µs an
event, and a node rebuilds the index of 60 million in 29, 32 and 34 s, start included: **1.9 million a second,** on 4.5 cores. More writers would
only compete for the cores that are short, so they were not built.

Reading 4 MiB ahead instead of 512 KiB, and before the indexer has fallen out of memory, is in those figures. Without it, and before
compaction had a pace, they were 32 and 37 s, which is within the noise. Touching each name's spelling and list ahead of time lost again: 0.36 to 0.46 µs against 0.35.

## Missed

- **Both targets at the full rate on one machine.** The load and the catch-up together need about 30 of its 32 cores. What would help is less work:
  cheaper first look-ups, compiled code at the start, or a copy of another voter's index, which is half of the cost.
- **A million events a second** on separate machines, by 1% at 200 million, and by 2 to 42% at 20 million. What is left is the JVM's start, its first
  10 to 15 s of compiling, and hosts on which everything takes twice as long.
- **The two long pauses** of earlier runs were not explained, and did not come again in eleven runs across machines, one of them on the build that had had them. With a voter
  away, each lost packet on the other follower's link holds up all commits. The tunnel does lose packets, and 305 and 622 ms
  are close to one and two of TCP's timeouts (200, and 400 more). That is a likely cause, not a shown one.
