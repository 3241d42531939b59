# An audit that began before the first event could condemn a sound index

A review found it by reading. If the index had flushed only rules or closed keys, the audit of tag summaries asked for each tag's postings through position 0.
Once a later flush had sealed a block, it looked for the block that covers 0, found none, and reported damage.

## Fix

The summary through position 0 is empty (`PostingSummary.fill`).

## Test

`TagDirectoryTest.anAuditThatBeganBeforeTheFirstEventFindsNoFault`.
