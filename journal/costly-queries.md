# Costly queries

## The problem

Two large tags that seldom meet take a step for each of their events to intersect, and no look at the query shows that. Such a read held a shared
thread for 250 ms, was ended, and was begun again in a slower queue. Meanwhile its client took the silence for a stuck node, and sent it to another.

## A long walk keeps its thread

| Option | |
|---|---|
| A shorter trial, and begin again | Still wastes the trial, and still holds a shared thread for all of the second try. Not built. |
| Cursors that can be put aside and taken up | Every caller, down to the check of a condition, would become a state machine. Not built. |
| **The thread leaves the pool, which starts another** | The stack is the saved state. It costs a thread's start, after a walk of a millisecond or two. |

A walk is long after 65,536 steps. Time would not do: on starved cores every walk would be long. Long walks take turns of that many steps on an eighth of
the cores, and end when their connection does. With up to 64 of them on one core, 126 of 130 conditions were refused or missed their deadline, so there are now at most 16.

The price is that costly queries have fewer cores. Four callers of such a condition got 28 answers in 5 s on 8 cores, and 69 before.

A stream's search has no deadline and must report progress, so it still goes in stretches of 20 ms in the pool (`BackgroundScan`), now on an eighth of the cores too.

## The client asks whether the node is stuck

A node could say "still working", but every client would have to learn that message. Instead the Java client follows an overdue read of several tags
with an empty read of the same consistency. If that is answered, the node is neither cut off nor behind, and the read stays for up to half of its time.

## A leap in the files

Each leap opened a RocksDB iterator. A question now keeps one for each term. Processor time in ms, the best of 12, over 2 million events:

| | In memory | Files, before | Files, now |
|---|--:|--:|--:|
| A tag of 2,000 events and one of a million, no match | 0.25 | 9.0 | 5.3 |
| Two tags of a million, no match | 16 | 62 | 38 |

That follows the rarest tag, but at 2.6 µs for each of its events, twenty times the cost in memory. Half is the seek, and 30% is decoding the block.

A walk that needs the very next block then still made a seek, which asks every run. It now steps there. That took the two large tags from 37 to 33 ms, and
with the fault run's blocks of 8 postings from 1,596 to 107. Such counts had been a fifth of its nodes' processor time.

## A cache of decoded blocks

A rare tag lands in another block of the large one at each leap, so it pays a seek and 256 decoded postings for one answer. Decoding less could save 30% at most, and smaller
blocks would not spare the seek. Only not reading the block closes the gap. Sealed blocks never change, so intersections now keep those that they have read, in a sorted map
that is emptied when it is full. No other question uses it.

`IntersectionBenchmark` asks about 500 rare tags in turn. Median ms by the clock on a busy machine, the range of five runs before and of two after:

| | In memory | Files, before | Files, with the cache | Files, with a cache too small for the tag | The same memory, before |
|---|--:|--:|--:|--:|--:|
| A tag of 2,000 events and one of a million, no match | 0.30 to 0.36 | 7.2 to 8.3 | 0.58 to 0.69 | 7.8 to 7.9 | 3.9 to 6.3 |
| Two tags of a million, no match | 19 to 29 | 38 to 51 | 36 to 40 | 46 to 49 | 41 to 62 |

So the files cost twice what memory does while the large tag fits, at about 9 bytes an event, in at most 64 MiB. A first question, and a larger tag, still pay for each
leap, and somewhat more than before, since they fill the cache in vain. A walk therefore stops adding once it has found the cache full. Two large tags gain nothing that shows.

The first row's question over HTTP, to one real node that had just been restarted, took a median of 16.5 and 12.4 ms before, and 3.5 and 2.6 ms with the cache.
Before the restart it took 2.2 and 1.1 ms. That is one node of each version, asked twice.

With keys that compared the tags' names, and not their hashes, a hit was slower: 1.1 and 1.8 ms. The name is now compared once, in the entry that was found.

## Together

2,000 unrelated decisions a second beside 20 on two tags of two million events, from files, on a busy machine. Two runs each:

| | Unrelated p99, ms: alone | Beside the costly ones | Costly ones that failed, of 120 |
|---|--:|--:|--:|
| Before | 28, 17 | 579, 139 | 55, 10 |
| Now | 15, 27 | 43, 46 | 0, 0 |
