# W8. A changed entry that had no digest spread

[The entry chain](../entry-chain.md) has since replaced the fixes below, with their tests, and closed what they left open.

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

## Test

`ChangedRecordTest.oneWhoseDigestIsLostTooIsNotHandedOn` and `norInTheLastSegmentIfItsTermIsOutOfOrder` change each entry
in turn. `ChangedEntryTest.aChangedTermDoesNotReachAVoterThatLostItsDiskMeanwhile` has two new cases with no digests. All
fail without the fix. `oneThatNoVoterHasADigestOfOrABetterCopyStopsNothing` guards the other side, for one voter and
three.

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

## The second fix

In the last segment nothing on the disk shows a changed barrier or membership, or a term that stays in order. But
another voter may have a digest of that entry. So a voter that starts with such entries (`EntriesWithoutDigests`) asks
each other voter for its digests, as soon as that one answers (`DigestComparison`). They count up to the last entry that
both logs share. A voter gives none that its scrubber has written since its start.

The node does not stand until it has asked once, nor while a digest contradicts one of its entries that no other voter
has too. Once all voters have answered, that entry becomes a suspect, and a peer's copy replaces it. A membership is
left to the scrubber, since it takes a restart.

Two simpler ways lost on paper. To withhold every entry without a digest would stop a lone survivor after a power cut,
which takes the newest digests. To believe any peer's digest at once would spread a change that the peer's scrubber had
taken in after an upgrade, where a voter that is away would have outvoted it.

`ChangedEntryTest.norDoesAChangedBarrierThatHasNoDigest` gives the changed voter the longest log and empties another.
`aVoterWhoseEntryAnothersDigestContradictsKeepsItButDoesNotStand` keeps the third away. Both failed without the fix.

It costs one new peer call, `ENTRY_DIGESTS`, which an earlier release refuses. After a power cut or an upgrade a voter
stands only after one round of calls, which a hung peer makes a second long. A voter in a dispute does not stand while
another is away, even if no other can be elected. With a changed membership, that can last although all are there.
[A later fix](restart-forgets-a-dispute.md) keeps disputes across restarts, and lets a healthy majority serve.

## What stays open

No fix is possible in these cases.

- **No other voter that can be reached has the entry.** The disk is then byte for byte that of a sound node of
  `a69ddc4f` which wrote the entry so. That node must lead and pass the entry on, or an upgraded cluster could not serve
  with a majority. So the changed one does too. `ChangedRecordTest.norIfNothingOnTheDiskShowsIt` shows it, and is
  expected to fail.
- **One other voter has it, with no digest either,** as just after an upgrade. Swap which of the two has changed, and
  every disk can be the same. Whichever a rule prefers, it is wrong in one of the two cases.

These are narrowed, and not closed.

- A voter that returns is asked within a tenth of a second, and an election can come first.
- A node that restarts again before it has met the others has by then given the entry a digest.
- In a finished segment, the offset index does not show a changed kind or a change to its last entry, and may be lost
  too. To compare all of those at a start would take time that grows with the log.
- A node that does not lead still gives the entry to one that asks for a repair.
