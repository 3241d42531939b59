# HANG3. A voter that was silent during an accepted loss stopped

## How it showed

It came from reading. A voter with a longer log than the base's stopped and kept its folder, even if its last entries
held no batch, or the operator had told it to accept the loss too.

## Cause

Only a plain vouch let a voter cut its end.

## Fix

Once the new history has committed, an accepted loss does too, with a copy, in those two cases. A commit that the voter
knows of beyond the fork still stops it.

## Test

`SilentDuringALossTest`.

## With later events and no word

It still stopped then, since the lost disks may have helped to acknowledge those events. But once the new history has
committed, stopping saves nothing that a copy does not: the cluster's export and the copy give that history whole. So it
follows, and the copy raises the alarm. `SilentDuringALossTest.orWithNoWordAtAll` was the expected failure, and
`RightDiskTest.oneThatKnowsOfNoCommitBeyondAnAcceptedLossJoinsItWithACopyAndTheAlarm` has the whole node.

## What is left

A voter that knows such an event to be committed stops, and keeps its folder. It has served that event, so its index, its
checkpoint and its seal are all of the history that was given up.

`--accept-loss` cannot wait for such a voter either. One that is silent and one that is gone send the same messages,
which is none, and the command exists for the second. So any rule that lets it succeed there lets it succeed here. Where a
pledge proves a longer log, it warned once, so a script's retry got past. It now refuses until that voter answers, or
`--parent-dead` says that it is gone. `PledgeTest` was seen to fail without that.
