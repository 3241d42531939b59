# A voter that was refilled in the middle of a step gave up its standing

## How it showed

A developer saw `OutgrownDiskTest.anAcceptedLossKeepsTheLongerLogAndTheShorterOneNeverLeadsAlone` fail once, on overloaded cores.
After an accepted loss, the first leader gave up, the refilled voter counted as having lost data, and both waited for the third,
which was dead. No event was lost, but the loss had to be accepted again.

## Cause

The first guess was that the leader gave up too soon. That was wrong: with the refill held up for six seconds, and the leader made
to give up meanwhile, the cluster went on by itself. In the failed run, the voter had forfeited first.

`SoleVoter` asks whether the log names this node alone, and later where the log ends. Raft's threads can refill it in between. The
step then sees a log that has reached its floor and still names one voter, which is how an outgrown disk looks that has led alone.
So a tick marks the disk as having lost data. A heartbeat has the same gap, and leaves the process unconfirmed.

With a pause put between those two looks, and the refill let in during it, the test ended in the same wait in four runs of four.

## Fix

The step asks again whether it votes alone, once it has read the log's end. If not, it does nothing, as it would have a moment later.
A node that is trusted alone still takes no other leader's entries until it has forfeited.

## Test

Both cases of `RefillWithinAStepTest` fail without the fix. Each lets the refill arrive before every look of a step in turn.
With the fix and the same pause, the first test passed four times of four.

## Cost

None.
