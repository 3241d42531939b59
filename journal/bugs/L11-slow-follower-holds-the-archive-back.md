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

## The second fix

A voter that sees only the archive cannot tell a lag of two looks from a healthy one. So the looks were made shorter: the
first follower uploads three times an interval, and every other follower, whatever its id, stands in at the third look
that finds the archive behind. That is within one interval. The leader still waits for six, since a majority that commits
always includes a follower that is current.

`UploadDutyTest.howeverLateTheFirstIsTheArchiveNeverLacksMoreThanAnInterval` replaces the expected failure. With the
earlier timing, each of its cases failed. The older cases keep their assertions, and now count in looks.

It costs three times the listings and uploads of small segments. An upload that takes over a third of an interval, as
that of a full segment may, can be repeated by the other followers. A cluster of two has no other follower, so the
archive lags by six intervals if that one alone cannot reach it; so does any cluster whose leader alone can.

## Review of the second fix

On real processes, behind a first follower on a slow link, the archive lacked at most 3.7 seconds of acknowledged sales.

**But commits also count on a follower that rebuilds its index, and that one did not upload,** since it was not ready.
With the other follower down, killing every voter lost all 18 seconds of the run, and only the leader's turn after 30
would have ended that. An upload needs no index, so a voter now takes part once its log is sound. The same run then
lacked at most 5.2 seconds, with the upload. `ArchiveBesideARebuildTest` fails without this. While the first follower
rebuilds, nobody uploads a checkpoint of the index.

`UploadDutyTest` is stricter where a voter must stand in. The lag at which it must not is a third of what it was, which
the shorter limit requires.
