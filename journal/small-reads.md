# A decision's read

## The problem

A hold read each seat's last event, and used only its type. On a long log that event lies in an old segment. And a read
that had to wait, for a position or for a ReadIndex round, passed through several futures and three threads.

## Only the type and position

The selection `NEWEST` is answered from the index. A hold in `examples/tickets` now asks for that.

By itself, on one build with only that line of `BoxOffice` changed:
`history --aged --scale 0.02 --rate 1000 --seconds 15 --warm-up 10 --seed 11`, once each, on three full cores.

| For each append | `Fact.latest` | `Fact.latestType` |
|---|--:|--:|
| KB read from the disk, by all three voters | 44.5 | 16.5 |
| µs, which at this rate are mostly fixed costs | 2,954 | 2,817 |

It was not measured by itself at full size, or on the short log. Java's `Fact.exists` fetches no event either. It asks for
a limit of 0 and looks at `truncated`, so that it still works with a node of the previous release.

## Staying flat

`TagRead` parses a read in place, `TagReads` answers it from tag summaries, and the answer is written straight into the
reply. It knows counts, newest matches and existence, each on one tag. Anything else, and anything that goes wrong, is
passed on to the general read, so there is still one place for refusals and errors. Reads that wait are in one queue for
each loop, which is signalled once for a new view and once for a round.

We first planned one future for all the reads of a loop's turn. But a turn has only about three.

| `onsale --profile`, the row for reads; single runs, with other changes between them | µs an append |
|---|--:|
| At 20,000 a second, before; after | 5.5; 2.1, and about 2 more that the table then put in other rows |
| At the full rate, the baseline, without about 5 for codec and bookkeeping | 7.8 |
| Flat, with those, in a run that was overloaded | 10.4 |
| The same with the two changes below | 7.4 |

We had expected the hand-overs to be most of it. Once they were gone, parsing and writing took about 1 µs, and the
look-ups 7.8: on full cores they are a chain of cache misses.

- **The memtables first.** A match there is newer than any in the files. The files' share fell from 6.0 µs to 1.5, and
  all look-ups from 7.8 to 5.5, though the directory was being changed at the same time. A miss now probes each memtable
  twice. A look-up that stopped at the first memtable with a match would save more.
- **Gathering fresh reads on the leader,** as on a follower, gained next to nothing: 1.0 µs became 0.9. They gather only
  while one is waiting when a round ends. A fixed pause would gather more, but a lone reader would pay for it.

The limit is about three cache misses for each seat, or 0.5 µs an append.

## Explain

`/v1/explain` listed every rule, a page at a time, to find those that cover its tags. It now asks the rule set for those,
as an append does. That was not timed.
