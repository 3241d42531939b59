# A changed term in a copied segment spread, before format 4

## How it showed

An independent check of upgrades found it (`upgrade-changed-term-spreads-before-format-4`). In a cluster held at format 3,
one entry's term changed, with a right checksum, in a segment that a voter had copied. `verify` passed, and that voter
handed the term to an emptied one, or kept it from catching up.

## Cause

Until a log is anchored, the rows of `log/digests` guard its terms. Only appends wrote rows. Entries that came by a copy
or by a repair had none.

## Fix

Copies and both kinds of repair write their rows through the same code as appends. A copied segment from before format 4
is read once more for that. Segments that `d09e3105` copied stay without rows until the log is anchored, where a
majority outvotes a changed term.

## Test

`SegmentAdoptionTest.aTermThatChangesInACopyIsDamage` and `EntryDigestsTest.aRepairedEntryIsGuardedLikeAnyOther`.

## What is left

An entry of format 3 that has no row, because `d09e3105` copied it or `log/digests` was lost, can be handed on with a term that changed
together with its checksums. `EntryDigestsTest.butNotOneThatRisesEarly` is the expected failure. Its log has the very bytes of one whose
election came an entry earlier, so no check on that node can refuse one and pass the other. Only the other voters can tell, and the
anchor is that comparison. Weighed by argument:

- Writing the missing rows from the log. They would vouch for whatever it says by then, and take the same reading as the anchor.
- Handing on nothing until the anchor. It needs a majority, which a laggard may be needed for, and a cluster held at format 3 never gets one.
