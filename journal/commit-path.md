# The commit path: a small window, and an index that only follows

## The problem

A condition must hold at the commit, but checking it may need the disk, and the commit is milliseconds after the check.
Checking serially against the index caps the store at the speed of one look-up: 22,000 to 32,000 a second for a fan's
history in `paths/spikes/index`. Checking in parallel against an index that lags sells a seat twice.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Check at apply, on every node | Each node repeats every look-up, serially, and losers are written to the log | No: 30,000 a second at best |
| One window of 4M events that also serves as the index's memory (the spike) | 640 MB; 0.76 to 1.47M appends/s on one thread, bound by cache misses of 260 to 430 ns | No: readers on every node would share it with the serial thread |
| **The index has its own memory part; the window covers only what is in flight** | Each tag is entered twice on the leader | Chosen |

With the index a fraction of a millisecond behind apply, the window needs some tens of thousands of names, so it can be
plain `HashMap`s of strings: exact, with no hashes to trust, and short enough to read. It forgets a slice at a time, so
expiry costs nothing an event.

## Decisions within it

- **A lone append is a group of one.** There is one judge, `Sequencer.admit`, for appends, groups and a follower's
  early "no".
- **Findings advance; they are not redone.** An expensive clause can take longer to resolve than the window lasts.
  Starting it again would never finish. Counts only grow, so it adds the matches since its last head, which is cheap.
- **A verdict waits for the tip's batch, by hash.** Our first plan was that a conflict wait for the batch it rests on.
  Since batches chain, the commit of a later one proves the earlier ones, so each round waits for one hash, in one
  queue. A verdict that rests only on committed events does not wait at all.
- **Duplicates are compared with the log, not with a fingerprint.** A resend is rare, so it can afford to read its
  events. The index then stores only two positions for each key.
- **The indexer is a reader of the applied log.** Keeping up, replaying after a restart and rebuilding are one loop.
  The alternative, indexing inside apply, puts a flush stall into every commit.
- **A fresh head is a position, not a Raft index.** A replica whose log had drifted would skip every later batch as
  "not chaining", yet its applied index would keep up. It would have passed as fresh for ever.
- **After a dropped batch, everything in flight is Unknown.** Much of it could be retried inside the leader, but the
  client must handle Unknown anyway, and a second way of settling appends is a second place for a bug.

## A hazard that we had not foreseen

We knew that a leader can apply an entry before its disk has it. A follower can too, and worse: a heartbeat
moves its commit index while its disk still holds a deposed leader's entry at that index. Reading "position 41" from the
file then returns an event that never committed. So recent batches stay in memory until the disk holds that very index
and term. `CommitPathTest.whatWasAppliedIsServedThoughTheDiskStillHoldsADeposedLeadersEvents` stages it.

## The window looks at no string

The window began as hash maps of strings, and the serial step took 5 µs an append against the spike's 1. Nearly all of that was
waiting: every event, list and string had last been in the cache of the core that decoded it, 250 ns away.

Now the thread that resolves an append also lays its names out flat, with their hashes (`Footprint`). The serial step links those
hashes into chains, and probes them for the hashes that the condition watches. Usually none is there since the findings' head, and the
condition holds. Only a hit makes it compare strings, so no hash is trusted; the simulation runs every seed again with most
hashes colliding. The step went from 5 to 2.9 µs an append in the on-sale, and is 1.5 in `spread`.

We also thought of letting the window alone check any clause whose `after` it reaches, and sparing the index. By our estimate it would save a seventh of a core, and move the crowd's doomed appends from the event loops to the one serial thread, so we did not.
