# LOSS8. The archive was 12 to 25 seconds behind while the bucket took every upload

Found by an independent check of the archive: `s3-slow-deletes-hold-the-archive-back`,
`s3-failing-deletes-hold-the-archive-back` and `known-archive-lags-while-only-the-leader-reaches-it`.

## Cause

The uploader deleted superseded segments and marks itself, and a delete that failed cost it an interval's rest. The leader
stood in only after six intervals, on the argument that some follower is always current. That follower may not reach the
bucket.

## Fix

`BackgroundDeletions` runs them on up to four other threads. A failure is a warning in the status, and is tried again.
What is left out is
offered again by a later listing. Listings of marks begin at the highest, so marks that pile up do not slow them. The leader
stands in as soon as a follower would.

## Tests

`BackgroundDeletionsTest` and `UploadDutyTest.theLeaderStandsInWithinOneIntervalToo`.

## Cost

The leader repeats an upload that takes a follower about an interval, which costs it processor time. That was not measured.
While deletes fail, the partial segments since the last full one lengthen each listing. Earlier ones go at the hourly full
listing, 256 at a time.
