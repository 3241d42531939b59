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

If the start of a record is gone together with its header, as in a torn write, its events are searched all the same, and
in the log's last record no real header follows to contradict a forged one. So a header that had to be searched for is
believed there only if something outside the segment knows of that entry: `log/synced` reaches it, or `log/digests` has
its digest. No client can write either. Otherwise the log ends before the damage. In any segment, a header that its
digest contradicts is passed over, and one that its digest confirms cannot be contradicted.

A header with one flipped bit is worked out from its checksum. Its record's end is then certain, and needs no such proof.
If `log/synced` is destroyed, the search is believed as before: a stop is better than a silent loss.

A secret in each header's checksum would have changed the format, and segments could no longer be copied between nodes.

## Test

`ForgedHeaderTest`. The script `disk-forged-header-in-a-torn-write` passed, and has gone.

## Cost

The part of a segment beyond a damaged header is read twice.

After a power cut, a record from the last 250 ms may have lost both its header and the start of its batch. Later records
that neither the mark nor a digest vouches for are then set aside, and the node counts as having lost data. Before, the
damage was a hole. A log that syncs its mark with every write, as a sole voter's does, has no such case. A torn write
that holds a forged header can be the same bytes, so [its writer says beforehand which it is](forged-header-stops-a-cluster-at-a-power-cut.md).

## Review

One flipped bit was still enough in the log's last record, or in a second damaged one. Stepping over the events closed
both, and `ForgedHeaderTest` has each. Its first two cases now destroy the start of the batch too, so that they still
reach the search. By reading, the search also looked into intact records beyond the entries that it was asked for.

That change had dropped the case that first showed the bug, one flipped bit. The two cases now try both kinds of damage,
and both fail if the search believes the first header that it finds, or reports an unknown format.

The demand for the mark or a digest had a new bug. After a power cut, a wiped header made acknowledged entries pass for
a torn write although later records said that it had been synced. Now a batch that is whole says where its record ends,
and the damage is a hole. Otherwise the word of those records counts as a loss. `LaggingMarkTest` has both, and both
failed before. The script for a sole voter's torn write still passes. By reading, `ForgedHeaderTest` has only become
stricter: its forged header now also claims that the entry before it was synced.
