# W17. A leader whose clock was wrong stamped events with it

## How it showed

It was found by reading, and then reproduced with three whole nodes. With the leader's clock 400 days ahead, a sale was
stamped 400 days ahead. Timestamps never decrease, so every later event would have had that time, under any leader, and
`restore --until` would have left them all out. A clock that was behind stamped events too early, so that a restore
would have taken in events from after the time that was asked for.

## Cause

The commit loop read the leader's clock, and nothing else.

## Fix

Every voter reads the others' clocks twice a second (`ClusterClock`), and moves each reading on by its monotonic clock.
If its own clock is over a second from the median, it stamps with the median, and its status warns. A process stamps
nothing until it has read a majority's clocks, or has asked them once in vain, as when they run an earlier release.

Two clocks that disagree cannot show which is right. The earlier is taken, because its harm ends with the fault.
The exception is one that is over a minute behind the log.

## Test

`LeaderClockTest` and `ClockReadingsTest`.

## Cost

A new peer call, `CLOCK`. Earlier builds refuse it, and then take no part in the median. A leader that has only just
started may wait for one round of readings before its first batch, which takes half a second if a voter is silent. When
most clocks jump together, timestamps follow with the next round.

## Review

The fix gave a follower's clock a say that it never had. With one voter dead since the leader's start, a follower that
was 400 days behind made timestamps stand still under a leader whose clock was right. The log's newest timestamp now
settles such a tie. `LeaderClockTest.aFollowerThatIsBehindBesideADeadVoterDoesNotStopTheTime` failed without that.

By reading: `Batch.seal` never lets a timestamp decrease, and a commit waits for at most one round of readings after its
node is confirmed. `UnfitLeaderTest.everyNodeWarnsOfTimestampsThatAreAheadOfItsClock` now sells until the jump is
believed. It requires the same warning of every node, and is as strict.
