# After a restore, an Axon reset took new events for replays

## How it showed

A tester of the integrations saw it in the code. The test below then showed it with Axon's `ReplayToken`. Handlers that
are kept out of replays, such as those that send tickets, would never have seen those events.

## Cause

Axon calls an event a replay if the token from before the reset covers it. Tokens were ordered by position alone, and a
restored cluster gives the positions that it has lost to new events.

## Fix

A token also holds its event's time of commit, and tokens of different histories are ordered by that. A restore keeps the
times of its events, and whatever follows is later.

## Test

`EngineTest.aResetAfterARestoreReplaysOnlyWhatWasCommittedBeforeItsToken`, in which a second cluster stands for the
restored one, and `aTokenThatWasStoredWithoutItsTimeStillResumes`. No whole event processor was run.

## Cost

A stored token has one more field, `committedMillis`. `latestToken` and `tokenAt` take one more read.

## Limits

A token that was stored before this has no time until its processor's next event, and
[is refused](axon-token-without-a-time-takes-new-events-for-replays.md). If the restored
cluster's clocks are behind the token's time, new events count as replays until they have passed it.
