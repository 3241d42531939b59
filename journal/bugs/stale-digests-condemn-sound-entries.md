# Stale digests condemned sound entries

## How it showed

A review of [W8](W8-changed-term-is-never-found.md) found three ways in which `log/digests`, which can be worked out again,
did harm.

- An earlier release replaced an entry and left its digest. After the next upgrade the entry was a hole, or if it was the
  last, the node had lost data.
- With another log's digests, a whole segment was one hole. A sole voter has nobody to fill it.
- Without the file, as after an upgrade, a log did not open on a disk that had no room to create it.

## Cause

A row counted wherever its hash chain was the entry's. Entries that are no batches leave the chain as it is, and every log
begins with the same one.

## Fix

At a start, `StaleDigests` distrusts the whole file if an earlier release wrote the sync mark last, or if its last row
within the mark is of another chain. It is then emptied, and the scrubber fills it again. `kestrel verify --data` judges
alike. A missing file is not created only to be cut.

That left the digests of another log that has had no event, whose chain is every log's first. If they contradict an entry
and this log has had events, they are now dropped too, since its own would go on to those. If neither log has had one,
nothing on the disk says whether the entry or its digest is wrong. The entry is then only
[a suspect](W8-changed-entry-without-a-digest.md): a peer's copy replaces it, and with no peer it is kept.

## Test

`StaleDigestsTest`, whose cases each failed before their fix. Three real voters also went to `a69ddc4f` and back, one at a time.
Each dropped its digests once, and `kestrel verify` filled them again.

## Cost

A start after a power cut may read one segment twice. After a step back and forth, the digests are missing for one pass
of the scrubber, as after any upgrade. A log that has had no event is read twice at each start.
