# A voter stood for election while it asked again for digests

## How it showed

By reading [the retry](restart-forgets-a-dispute.md), and then in a test. Nobody has seen a changed entry spread by it.

## Cause

`DigestComparison` held a voter back for one turn only. If another voter answered, but its digests took over a second,
they were asked for again. By then this voter could lead, and pass on an entry that they would have contradicted
([W8](W8-changed-entry-without-a-digest.md)).

## Fix

While a voter that has answered still owes its digests, this one does not stand, for the first three turns after its
start. It cannot wait for ever, since an earlier release never gives any. So W8 is narrowed, and not closed: digests that
are late three times, or a voter that does not answer at all, are not waited for.

## Test

`DigestComparisonTest.itDoesNotStandWhileItAsksAgainForDigestsThatWereLate` fails without the fix.
`aVoterThatNeverGivesAnyHoldsItBackOnlyBriefly` guards the other side. Both fail without the retry, which had no test.

## Cost

Beside a voter of `a69ddc4f`, one that starts with entries that lack digests stands two turns later. By the timeouts, that
is 0.2 s, or 2.2 s if a third voter hangs.
