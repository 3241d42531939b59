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

## What is left

With later events and no word, it still stops, which is the test's expected failure. The lost disks may have helped to
acknowledge those events. Its folder is then the only thing from which that history can be had whole, and only an
operator can choose between the two.

`--accept-loss` cannot wait for such a voter either. One that is silent and one that is gone send the same messages,
which is none, and the command exists for the second. So any rule that lets it succeed there lets it succeed here. It
warns once where a pledge proves a longer log.
