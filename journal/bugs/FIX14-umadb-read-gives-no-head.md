# FIX14. Through `eventsourcing-umadb`, a card of 30 showed 50

**Found by** an independent check of `docs/compatibility.md`.

**How it showed.** A slice was brought up to date three times. From the third look on it applied every event again, and a charge overdrew the card.

**Cause.** The library keeps a read's `head` as its place, and reads on with `start`. We gave no `head` to a read from a later position, since
it has not seen earlier matches. The library took that for the beginning.

**Fix.** A forward read with `start` has a `head`, as our own reads do: a caller that reads on has taken on what came before. A read with 0.8's
`after` still has none. A program that guards with the head of a read that skipped matches is no longer saved by the node.

**Test.** `UmaDbTest.aReadsHeadIsAsFarAsItHasSeenEveryMatch`. The two packages' own suites had passed with the bug.
