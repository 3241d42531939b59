# W8. A changed entry that had no digest spread

## How it showed

A reviewer of [the digests](W8-changed-term-is-never-found.md) lowered the term of an old entry on one follower, with a
right checksum, and deleted `log/digests`. That voter led at once, and gave the entry to one that had an empty disk. The
two were then a majority, and the scrubber put the wrong term on the third. A folder of `a69ddc4f` has no digests either.

## Cause

An entry with no digest was believed, even where the disk spoke against it. Terms never fall within a log, and a finished
segment's offset index has a digest of each entry too. Neither was used, since neither says who is wrong, and to condemn
an entry on such evidence could cost a sole voter its events.

## Fix

Such an entry is now one of the `Suspects`: it has no digest, and the terms fall beside it, or the offset index differs in
its digest and in nothing else. A suspect is withheld like a damaged entry, so Raft neither applies nor sends it, and any
peer's copy replaces it. Until then the evidence stays on the disk, and a restart finds it again.

But it is never given up. Its events stay readable, and the log is not cut for it. If after three seconds no voter has
supplied it, and those that answer are all of them or a majority with logs, the node keeps its own and says so. A sole
voter does that at once. So a change that had spread before an upgrade stops nothing for good.

The first attempt believed any offset index that differed only in digests. `LogSimulationTest` showed that a power cut
or a flipped bit can leave one, and those must cost no read. So a digest says nothing if it is zero, differs in at most
four bits, or is the file's last. A changed entry's differs in about sixteen.

A tester of this fix then lowered the term of the last segment's first entry, and it spread: terms were only compared
within a segment. A scan that meets entries without digests now also reads the header on each side of its segment
(`SegmentEdges`). `kestrel verify --data` reports terms that fall in any segment, where it looked only at the last.

## What stays open

- The disk may show nothing: in the last segment, a changed membership or barrier, or a term that stays in order. The
  same holds in a finished one for an entry's kind, and for such a change to its last entry or if the offset index is
  lost too.
- A suspect that is kept spreads, if the only voters with a better copy are away.

With one voter away and another that lacks the entry, no fix is possible. The disk is then byte for byte that of a sound
node of `a69ddc4f` which wrote the entry so. That node must lead and pass the entry on, or an upgraded cluster could not
serve with a majority. So the changed one does too.

While all voters run, a node could compare each segment with theirs before it passes on entries that have no digests.
After an upgrade that is one word against another, unless both others have the entry, and then they outvote it already.
It would help only if one disk has lost its digests and another is empty, and would take a new peer call that says
whether an entry has a digest. That has not been tried.

## Test

`ChangedRecordTest.oneWhoseDigestIsLostTooIsNotHandedOn` and `norInTheLastSegmentIfItsTermIsOutOfOrder` change each entry
in turn. `ChangedEntryTest.aChangedTermDoesNotReachAVoterThatLostItsDiskMeanwhile` has two new cases with no digests. All
fail without the fix. `oneThatNoVoterHasADigestOfOrABetterCopyStopsNothing` guards the other side, for one voter and
three. `ChangedRecordTest.norIfNothingOnTheDiskShowsIt` is expected to fail.

`ChangedRecordTest.norIfItsTermIsOutOfOrderWithTheSegmentBefore`, `norIfItsTermIsOutOfOrderWithTheSegmentAfter` and
`aCheckOfTheFolderFindsTermsThatFallInAnySegment` fail without the comparison across segments. The tester's script now
passes.

The script of the first case has left. It demanded that the wrong term still be there once the node is ready, and by then
it is now repaired. With that demand moved before the start, it passed twice on real processes.

Tests of the comparison with the voters deleted the digests to reach it, which is no longer enough. `ChangedEntryTest`
now has the disk vouch for the change, and `CopiedSegmentsTest` deletes the offset index too. They assert what they did.

## Cost

Damage that scrambles one digest of an offset index and nothing else, beside missing digests, withholds that entry until a
peer has supplied it, or for three seconds. A voter that starts with a suspect may wait for that too. A scan of a segment
that lacks digests reads its offset index once more, and a header of each neighbour. No format or message has changed.
