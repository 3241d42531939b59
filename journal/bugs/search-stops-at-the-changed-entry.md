# The search for a common entry could stop at the changed one, which then spread (W8)

## How it showed

A tester of [the fix before it](late-answer-skips-the-digests.md) changed the term of the entry in the middle of a voter's log, with a right checksum, and
deleted its digests. Another voter's log ended differently, and the third was empty. The changed voter led, and all three ended with the wrong term.
No event changed.

## Cause

`DigestComparison` compares digests up to the last entry that two logs share, and finds that one by halving. A probe that met the changed entry
itself passed for the point where the logs part.

## Fix

Where a probe differs, the next entry is probed too, and so on for as long as only the terms differ. If the logs share one of those, the search
goes on above it. The first form of this looked just one entry further, and a second reader saw that two changed terms in a row still ended it.

## Test

`DigestComparisonTest.aSearchThatMeetsTheChangedEntryGoesOnBeyondIt` fails without the fix, with one changed entry and with two. In the tester's script the term no longer spreads. If the
changed entry is a batch, it passes. If it is a membership, [nobody is elected](changed-membership-stops-elections.md).

## Cost

Twice as many questions, and one more for each changed entry, at the start of a voter that has entries without digests.
