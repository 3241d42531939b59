# L11. A slow follower held the archive back without bound

## How it showed

The follower that uploads got its entries over a slow link. When every voter was lost, the archive lacked the last 51
seconds. The alert took the least of the voters' lags, which was that follower's own.

## Cause

`UploadDuty` let another voter stand in only if the archive did not move at all.

## Fix

Each voter remembers what it had committed at each look, by its own clock, and stands in once the archive lacks what it
had three intervals ago, or six for the leader. `KestrelArchiveBehind` goes by the leader's lag.

## Test

`UploadDutyTest.aVoterStandsInForOneThatMovesTheArchiveButFallsBehind`.

## Cost

While an archive catches up, as in the first upload of a long log, all voters upload at once, the leader too.

## Review

By reading, the lag is now bounded. But a follower that stays less than three intervals behind is never relieved, so a
loss of every voter can then cost up to those three intervals and the one in which the next voter looks.
That is open, and `UploadDutyTest.aVoterStandsInForOneThatStaysOverTwoIntervalsBehind` is expected to fail.
