# D9. A restore rejected every checkpoint of an index that `4f49d9d` had written to

## How it showed

A cluster came from `4f49d9d`, and kept an archive. Each restore said that the checkpoint's source had computed another
digest from the log, and left the nodes to index everything again.

## Cause

That build keeps no digest in the index, and none is added later. `ContentCheck` took a missing digest for a wrong one.

## Fix

A digest that is there must be right. One that is missing claims nothing. The check that matters is as it was: every
posting, key and rule is summed, and held against a digest that comes from the log. The same goes for a copy between
voters.

## Test

`CopiedIndexTest.butItPassesByItsContentsAlone`, and on that build's real files,
`EarlierReleasesTest.itsIndexHasNoDigestAndIsRestoredFromAnArchiveAllTheSame`.

## Review

It held, by reading. The stored digest was only ever compared with the one from the log, and said nothing of the
contents. Those are summed and compared whether or not it is there.
