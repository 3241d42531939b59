# Catching up at the full rate

**The problem.** A returning voter took in 617,000 events a second, and slowed the buyers 4.4 times. The targets are 2 million and 1.5.

**Pacing.** The voters say how long their appends wait, and the copy rests as much as it takes to keep that usual (`CopyPace`). It works for a quarter
of the time at least, since a voter that is away is a risk too.

## Where the time went then

We sampled the returning node's threads each second, and read its log.

| Finding | Change | Its own gain |
|---|---|---|
| The index's copy began 2 s after the log's. The witness worked its digest back from its own head, through 1.6 million events. | It keeps the digest at every 20,000 events (`DigestMarks`). | That wait: 2.0 and 2.2 s, then at most 0.1 |
| The check's threads waited for room, of which each part had a fixed share. | Parts are a quarter as large, and share the room (`InOrder`). | From that copy's start until the index is used: 29 and 32 s, then 22, 24 and 26 |

**Touching the heap during the start showed no gain.** It had taken 6 to 10 s before a returning node's first line ran. We did it on background threads
by page faults, since [`madvise`](catching-up.md) holds the lock on the mappings. On three busy cores a node was then up after 7.8, 6.5 and 4.1 s,
against 9.8, 6.1 and 4.0. On the machine of the next table the JVM's own touching takes under a second. It is only [a patch](paths/heap-touch/heap-touch.patch).

`catchup --warm-up 20`, 25.6 million events behind at 120,000 appends a second, alternately, on a quiet machine of 32 cores:

| Build | Seconds | Events a second | `slowdown` | Longest gap, ms |
|---|---|---|---|---|
| `058de05a`, which paces | 73.4 | ended by our time limit before its audit | | |
| | 46.5 | 752,000 | 1.49 | 36 |
| | 41.4 | 820,000 | 1.31 | 24 |
| With those two, that patch, and [reads on another thread](bugs/hung-read-keeps-a-vote-back.md) | 33.0 | 978,000 | 2.16 | 61 |
| | 33.4 | 969,000 | 2.12 | 77 |
| | 36.2 | 909,000 | 2.51 | 69 |

**So it was faster, and worse for the buyers.** Each of the later runs had a slow second just as the node put its segments in place. By reading, the
leader then read a window of old entries for it, from a cold disk, while the replicator's replacement waited under the lock that commits need.
The replicator no longer gets the reply that set it off. That has not been measured at the full rate, and the busier check may cost the buyers too.

## What is left

Of 33 s, the start takes 2, copying and checking 23, and indexing the 8 million events that came meanwhile 8. The node uses about 180 core-seconds,
and the load leaves 13 cores. So 2 million a second, which is 15 s, would take every free core throughout, and no pacing. Both targets together
need a cheaper check.
