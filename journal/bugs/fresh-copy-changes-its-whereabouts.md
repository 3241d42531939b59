# A freshly copied folder lost its seal

## How it showed

`LaggardTest.acceptingALossGivesUpTheFloorToo` failed once. A node refused the seal that it had made a moment before,
because "its folder is not the one that it last ran on", and so counted as rebooted.

## Cause

A seal names the folder's time of creation, unless that equals its last change, which is how a file system without such
times looks. A folder that is filled within one tick of the clock looks so too, until its next change.

## Fix

If the two are equal, the last change is moved by a millisecond, and they are read again.

## Test

`SealerTest.aFolderThatWasLastChangedAsItWasMadeIsStillTheSameAfterItsNextChange`.
