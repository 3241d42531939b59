# One flipped bit in its header cost an archived segment, and all after it

## How it showed

A tester of operations suspected it, as a sibling of [L18](L18-compressed-segment-lost-to-its-header.md). With one bit
flipped in a segment's header, the archive was "damaged after position 0", although all its blocks were intact.

## Cause

Only the log used `HeaderRecovery`. It needs the length of the file, which a store of objects does not give.

## Fix

`HeaderRecovery.byItsTable` finds the length at the end of the table, where the first row points. Every object of an
archive or a backup is opened that way once its header has failed ten reads, with a warning that names it. An object of
one block is also held against the checksum of its content, since it has no second block to agree with.

## Test

`IncompleteArchiveTest.aFlippedBitInTheHeaderOfASegmentCostsNoEntry`, for each of the 32 bytes, and
`aDamagedHeaderHidesNoOtherDamage`.

## Cost

A few more reads of a damaged object, which is not rewritten. Damage to the table or to a block still costs what follows.
