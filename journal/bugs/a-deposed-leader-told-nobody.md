# A leader that was deposed with no election told nobody

## How it showed

On a busy machine, `FailoverTest.aVoterThatMissedAHeartbeatIsConfirmedWithoutWaitingForATimer` hung once. Its election
timeout is 20 minutes. The restarted voter and the old leader were followers in term 2, and the third voter still followed
that leader in term 1. Nothing was lost.

## Cause

By that state, the voter had [stood late](a-candidate-that-is-behind-is-waited-for.md), and was killed after it had stored
its term but before it had asked for votes. Its first answer after the restart ended the leader's term. A leader that
resigns says so, but one that Raft deposes did not, so the third voter waited out its timer and supported nobody. At the
default timeout that is a needless pause of 600 ms.

## Fix

A deposed leader that knows of no other leader and of no election sends its last heartbeat, as one that resigns does. A
voter that has heard of a later leader ignores it. This changes when an election is held, never who wins it.

At first it did so at once. Two tests of hand-overs then failed in one run with "n2 did not take over". By reading, the
successor's new term can reach the old leader before its request for votes does, and the other two then held an election of
their own. So a leader that has begun a hand-over stays silent, as before, and any other waits 250 ms for a candidate. No
test forces that race.

## Test

`FailoverTest.aLeaderThatIsDeposedWithNoElectionIsReplacedWithoutWaitingForATimer` kills a candidate that is cut off.
Without the fix it ends in the state above. Nobody else has tried to break this fix yet.
