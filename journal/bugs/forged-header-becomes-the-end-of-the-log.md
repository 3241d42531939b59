# A header in a client's data could become the end of the log

## How it showed

A review found that the tests of forged headers used only records without links. It tried every holder, every claimed index and every
set of wiped starts in a log of six entries. In 89 of about 6,800 cases the log gave the forgery's term and chains as an entry's.

- In 86, no real header was left after the forgery, which then became the last entry. The node did count as having lost data.
- In 3, an unlinked forgery ended just where the entry chain began. Nothing was reported but the holes.

## Cause

In `2f8ca06c` the digests condemned both. Without them, the last header that a search of the last segment found was believed if its
index was not beyond the mark's. And an unlinked record led to the first linked one because both links are zero.

## Fix

Where `log/synced` names an entry, an earlier header that was searched for is believed only if its records lead to that very entry.
An unlinked record leads to the next by the batches' chain, whatever the next is.

## Cost

If the marked entry's header is gone too, real records after a wiped place in the last segment are fetched again, or set aside with
the end. Before, that held only for those between two such places with a real record after them.

## Test

`ForgedLinkTest`.
