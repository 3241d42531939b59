# A follower waited for a leader that had died before its next tick

## How it showed

A developer saw `FailoverTest.aKilledLeaderIsReplacedWithoutWaitingForATimer` fail once, on a busy machine. Both survivors were level, said that
an election was due, and did not stand in a minute.

## Cause

A candidate waits a tenth of the election timeout for each silent voter with a lower id, but not for the leader that it has lost. It noted who that was
only at a tick. A leader that was first heard and died between two ticks was waited for: 60 ms by default, and two minutes with that test's timeout.
This fits that run's statuses. It was not caught in the act.

## Fix

A leader is noted when its connection closes, too.

## Test

`LeaderSearchTest.aLeaderThatDiesBeforeTheNextTickIsNotWaitedForEither` fails without the fix.

## Cost

None.
