# K2. A voter that restarted while it caught up stopped commits beside a dead one

## How it showed

Of three voters one was dead, and another was being refilled. That one restarted to put a later round of copied segments
in place, and no longer counted. Nothing committed until the dead voter returned.

## Cause

`CatchUpPromise` outlasted the restart only while the voter's floor covered its log, since opening a log can cut off a
damaged end. An earlier round takes the log past the floor.

## Fix

The promise also names the last entry, and is kept if the reopened log ends no earlier. The model loses an entry without
that condition, and none with it. A voter that stops again before Raft has started hands on the promise that it was given.

That left a process that *dies* while it catches up: it kept no seal, and needed a new barrier. Now it keeps one from the
moment that it hears of its barrier, with that barrier as its point. This seal alone outweighs the mark of lost data. The
mark stays until the voter is confirmed, and the three rules that rely on it now look at it: such a voter cannot be vouched
for, needs a majority of its `--voters` to accept a loss, and does not claim to hold every commit. If the seal is gone, does
not match or has expired, the voter has lost data again. The promise is left for machines that can keep no seal.

A second leader can name the same start again before the laggard has heard of the first barrier, which expired such a seal. So
a voter now answers with the later barrier, unless the node has run elsewhere in between, and a laggard that is told of one asks again.

With `laggardSeals=1` the model lost nothing in 1,000,000 walks for each of six clusters. The simulation keeps such seals too.

## Test

`LaggardTest.theLeaderDiesWhileTheLaggardRestartsAfterALaterRoundOfCopying`, which appends entries to the closed log in
place of copying segments, `itAlsoCountsIfItRestartsAgainBeforeItHasReadItsLog`, and `CatchUpPromiseTest`.

`LaggardTest.itsProcessRestartsBesideADeadVoter` failed before in its four cases, `alsoIfTheLeaderChanged…` did not commit
with the first barrier alone, and the two tests after it hold the limits.
`aLaggardDoesNotClaimToHoldEveryCommit` and `OutgrownDiskTest.alsoIfItCountsByTheSeal…` each failed with their rule taken out.

## Cost

The seal's format 3 has one more flag. A sealed process must be on its leader's roster, so a laggard that restarts beside a
dead follower costs an election, also after a round of copying.

## Review

The first fix held, by reading. `CatchUpPromiseTest` asks the same of each log as before, and more. The former expected failure
shows the same case, and now waits for every node.

Changed with the seal: the tests of the promise in `LaggardTest` give their laggard no place for one, and assert the same.
`CopiedSegmentsTest` reboots its receiver where it restarted it, so that the copied files alone must still count for nothing.

## Review of the laggard's seal

**Broken, and fixed.** A forked disk from when its node voted alone is marked, so that it never leads alone again. If its log ends no
earlier than its barrier, hearing of that makes it forfeit at the next tick, but it has written a seal by then. A process that died in
between left a seal that outweighed the mark, and the next one led alone if it was cut off and its `--voters` named no other. Now such
a process forfeits before it can stand. `OutgrownDiskTest.andASealFromHearing…` failed before. It writes that seal by hand, and no real
process was killed in that moment.

**A sibling** is [the claim to hold every commit](old-disk-claims-every-commit.md).

**Held,** on real processes. A sealed laggard went back to `a69ddc4f`, acknowledged a sale there, and came forth again with its disk rolled
back in place. It elected nobody beside a stale voter, and the sale was kept. The same when `a69ddc4f` could not see the seal, and when
the other two voters ran `a69ddc4f`. The model lost nothing in 300,000 walks for each of five more clusters, three of which pass through
one or two voters. By reading only: an accepted loss, a new history, a removal, and copied segments that are cut short.
