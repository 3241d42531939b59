# L18. One flipped bit in its header cost a whole compressed segment

## How it showed

One bit was flipped in the header of a sole voter's compressed segment. None of that segment's events could be read.

## Cause

A file whose first bytes were no sound header was taken for a plain one, in which no record is intact.

## Fix

`HeaderRecovery` works the header out. The table ends with the file's length, which gives the number of blocks. Each row
holds the content's checksum, masked, and the last block says how long it is. That also works when the whole first
sector is gone, for the blocks whose rows lie beyond it.

Reads use the recovered header at once. The scrubber and `verify` report the damage, and the repair keeps a copy and
makes the segment plain, with no peer. A copied segment with such a header is refused, so that the damage does not
spread.

A segment of less than 5 MiB has all of its table in the first sector, and still needs a peer if all of that is lost.

## Test

`CompressedSegmentTest.aFlippedBitInTheHeaderCostsNoEntryAndNeedsNoPeer`, and `aLostFirstSectorCostsOnly...`.

## Review

By reading, the recovery holds. The changed assertion of `aScrubFindsAFlippedBitOrABadSectorAnywhereInTheFile` was
looser than it had to be: it took a damaged header for an answer wherever the damage lay. It now wants that for the
header's 32 bytes, and damaged entries for all others, as before.
