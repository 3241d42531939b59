# A right disk that only lagged took a wrong disk's verdict

## How it showed

`RightDiskTest.aWrongDiskThatMissedTheVerdictDoesNotLeadTheRightOnes` failed once on an overloaded machine. Two right disks were back, yet one of them showed the archive's verdict. With two voters counted as having
lost data, the cluster asked for `--accept-loss`, although nothing was lost.

## Cause

A voter that was shown another's verdict took it if it had no leader and lacked the archive's end. A right disk lacks that too if it was stopped a moment before the others, who then committed one more entry.

## Fix

It first asks the other voters. If one holds the end, and this log neither outranks that one nor has committed anything else, it may only lag. It would have taken no verdict by itself, and takes none from another.
It still never stands for election.

## Test

`RightDiskTest.aRightDiskThatOnlyLagsDoesNotTakeTheVerdictOfAWrongOne`, which failed before the fix.
