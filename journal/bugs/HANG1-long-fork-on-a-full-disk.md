# HANG1. A voter with a long fork and little room never healed

## How it showed

The roadmap admitted it. A fork is copied before it is cut, and a copy that did not fit was tried again for ever.

## Cause

The copy needed as much free space as the whole fork.

## Fix

If it does not fit, the end of the log is copied and then dropped, in pieces that are halved until one fits. Each piece
is a copy of its own, with its own alarm. The node is marked as having lost data before the first piece goes, so a crash
in between is safe. A log with damage is not moved so, since a copy leaves out what cannot be read.

## Test

`CutSuffixesTest.aForkThatFindsNoRoomAsAWholeIsMovedInPieces`. It was not run on a real full disk.

## What is left

The node still waits if there is no room for one batch, or for the rest of one segment. It could store none of the
cluster's entries then either.
