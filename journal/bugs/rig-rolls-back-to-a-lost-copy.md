# The independent check rolled a disk back to a copy that a power cut had taken

## How it showed

[The hour of faults](../check-after-the-last-fixes.md#the-hour) ended after 41 minutes, with an exception in `Rig.roll_back`. Its tester found the cause.

## Cause

The check was wrong, not the store. It copies a node's folder without a sync, and means a power cut to tear that copy. This one took the folder too.

## Fix

A copy that is gone counts as an empty one. No draw of the seed has changed.

## Test

None. The mend has not been run, and has had no second reader.

## Cost

None.
