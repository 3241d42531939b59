# A wrong disk was ranked before it had given way

## How it showed

Two testers attacked [the earlier fixes](L9-wrong-barriers-and-an-accepted-loss.md) on real processes. Every disk was rolled
back, one right disk was put back, and the loss was accepted. The new history began from a wrong disk, with 1 event of 21 or
26, or nobody could be elected in it.

- The loss was accepted on both sides before they met. Seven runs of seven failed.
- A wrong voter's `behind-archive` was damaged. Eight runs of eight failed.

## Cause

A voter that is behind its archive gives its barriers up to a better log. But that only raced with the thread that begins a
history, and a voter whose note was damaged never did it.

## Fix

Just before it begins a history, such a voter looks for a better log itself, and begins none if it has given way. One with a
damaged note gives way to a voter that holds all its batches and more.

## Test

In `BehindTheArchiveTest`, `aWrongDiskWhoseNoteIsDamagedGivesWayToo` fails without the fix.
`aLossThatIsAcceptedBeforeTheDisksHaveMetGoesOnFromTheRightOne` does not force the race, and failed three times of four without
it. Both testers' scripts pass with it.

## Cost

A voter that gives way restarts, and the loss must be accepted on it again. By reading, the race is left if the right disk
answers the question about histories, and then misses the next one by a second. Nobody has attacked this fix.
