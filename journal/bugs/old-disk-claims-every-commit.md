# One of two voters claimed to hold every commit, though it knew that it did not

## How it showed

By reading. One of two voters gives up a damaged entry and all behind it, and is not marked as having lost data, if the other says
that it holds every commit. The other said so even when its seal had proved its disk old. So did a laggard whose log still named two
voters, after a reboot or a vouch. The tests show the false claim. The damage that would act on it was not played.

## Cause

Only a sealed process held its floor against its log.

## Fix

Any process that is not yet confirmed withholds that claim while its floor, or an entry that it has forgotten, lies beyond its log.

## Test

`ProvenOldDiskTest.oneOfTwoVotersDoesNotClaim…`, and the end of `LaggardTest.aLaggardDoesNotClaimToHoldEveryCommit`. Both failed before.

## Cost

By reading, two voters now wait if one disk is proved old and the other's tail is damaged, even if that tail never committed.
