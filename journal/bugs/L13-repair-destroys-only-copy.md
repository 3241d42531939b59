# L13. A repair destroyed the only intact copy of an event

## How it showed

Two voters were damaged in different entries of one old segment. On the first, one record was a stale one with right
checksums, as a write that the disk dropped leaves it. On the second, a bit was flipped 3 MB further on. The first began
to repair itself, and from then on neither could read the flipped entry.

## Cause

A file whose chain breaks counts as another log's, and so as one long hole. `HolePatch` emptied it as soon as the first
entries had arrived. The fetch then stopped at the peer's own hole, whose only intact copy had just been cut off. It
remained only in `log/damaged`, which nothing reads.

## Fix

A hole that is a whole file is filled in a `SegmentDraft`. The old file stays, and its offset index goes on vouching for
the records that are this log's, so a peer can still fetch them. The draft is synced, read back and renamed once it
reaches the end of the segment. If later segments were deleted too, it is enough that it is as long as the old file.

## Test

`SwappedSegmentTest.aFileWithOneStaleRecordStaysUntilAllOfItHasBeenFetched`.

## Cost

Such a repair needs room for one more segment. While an entry of it is on no peer, each attempt fetches the entries
before that one again.

## Review

The fix lost no data, but it could stall. If two voters each had a stale record in the same segment, each draft stopped
at the other's, and neither was ever finished. A draft now takes an entry that no peer gives from the old file, if the
offset index vouches for it: `SwappedSegmentTest.twoFilesWithAStaleRecordEachRepairEachOther`.

The first test's repair would now succeed at once. So its peer goes away after one entry, and its assertions stay.
It is as strict: it still fails if the file is emptied when the first entry arrives.
