# K5, K6. `ArchiveTest` skipped itself, or failed, by chance

## How it showed

The test of a leader that is left alone skipped itself if the leader had stepped down before the append reached it. The
test of a bucket that stalls failed now and then, for want of a metric.

## Cause

The first is a race in setting the scene. In the second, a node loads its library for metrics at the first scrape, on
purpose, and `NodeHttp` gave that the 2 seconds of a probe, and then answered that there was no such metric.

## Fix

The first test undoes a lost race and sets the scene again, so its assertions always run. A scrape gets the time of any
other call.

## Test

`ArchiveTest.aLeaderThatIsLeftAloneUploadsWhatWasCommittedAndNoMore`, and
`NodeHttpTest.aFirstScrapeMayTakeLongerThanAProbe`.

## Review

By reading, the test of a leader that is left alone is stricter than before: it cannot skip itself, and it still
requires that the restore holds exactly what was committed.
