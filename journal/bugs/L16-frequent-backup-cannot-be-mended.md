# L16. A frequent backup that lost one file could never be mended

## How it showed

A backup of 530 runs lost its third file. Further runs failed, and a restore gave 2 of 530 events.

## Cause

The next run filled the gap with one segment. Names sort by their last entry, so that came after the 512 segments at
which a listing ends, and the listing took the gap for final.

## Fix

A listing that is cut short and has a gap walks on through the names, keeping none, until one holds the missing entry.
The uploader goes from one listing to the next by the end that it has reached, since it would otherwise meet that same
segment for ever. Repairs use the same listing.

## Test

`IncompleteArchiveTest.aGapIsFilledByOneSegmentThatReachesBeyondAWholeListing`, and
`anUploaderAndARepairGoOnFromSuchASegmentToo`.

## Review

By reading, the listing holds. A run that fills a gap could store a foreign segment: see the review of L9.
