# `replay` and `discard` missed a message, or took one too many (WRONG11)

Found by independent checks of consumers.

## How it showed

Just after a message was parked, both answered 200 and left it. A replay of 10,000 delivered 10,001.

## Cause

Both read the parked rows from an index that could lag behind the nack's commit. A replay noted only a range of positions,
and later took whatever was parked there by then.

## Fix

`ChangeQueue` makes a change only once the index has all that had committed when the call arrived. A replay has an id,
which marks the messages that are parked while it lasts. A rising number lost: a leader of `d09e3105` drops it, after which a
replay would skip rows with higher ones. Both fields end their rows, where that release does not look.

A replayed message with over 1,000 keys also waits its turn, since it comes through the same gate as any other.

## Test

`ConsumerCommitTest.aMessageThatHasJustBeenParkedIsReplayedOrDiscarded`, which depends on a race, and
`aLongReplayLeavesAMessageThatIsParkedMeanwhile`. The first fails without the wait for the index, and the second without the id.

## Cost

Eight bytes in each row of progress, and in each parked message's.
