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
