# D3. An event's data could pass for a record's header

## How it showed

A writer appended an event whose data was a header, made for the offset at which it would lie. One bit of the real
header before it was then flipped. With an unknown format in the forged header, the node could not start. With the next
entry's index, it was never repaired.

## Cause

After a damaged header, the scan believed the first bytes with a right checksum, and threw if their format was unknown.

## Fix

`HeaderSearch` looks through the rest of the file first, and drops each header that a later one contradicts by having
the same index or a lower one. An unknown format is only reported for a header whose place is certain.

Two cases remain. Nothing follows the log's very last record, so a forged header in it is still believed if the real one
is damaged. And a forged header in a second damaged record of the same segment can contradict real ones.

## Test

`ForgedHeaderTest`.

## Cost

The part of a segment beyond a damaged header is read twice.
