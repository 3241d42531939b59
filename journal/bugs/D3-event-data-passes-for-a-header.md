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

Before that, it steps over the damaged record's events, which have checksums of their own. If only the header is
damaged, no byte that a client wrote is searched at all.

One case remains. If the start of a record is gone together with its header, as in a torn write, its events are
searched. A forged header is then believed in the log's last record, and in a second such record of one segment.

## Test

`ForgedHeaderTest`.

## Cost

The part of a segment beyond a damaged header is read twice.

## Review

One flipped bit was still enough in the log's last record, or in a second damaged one. Stepping over the events closed
both, and `ForgedHeaderTest` has each. Its first two cases now destroy the start of the batch too, so that they still
reach the search. By reading, the search also looked into intact records beyond the entries that it was asked for.

That change had dropped the case that first showed the bug, one flipped bit. The two cases now try both kinds of damage,
and both fail if the search believes the first header that it finds, or reports an unknown format.
