# The search for a common entry could stop at the changed one, which then spread (W8)

## How it showed

A tester of [the fix before it](late-answer-skips-the-digests.md) changed the term of the entry in the middle of a voter's log, with a right checksum, and
deleted its digests. Another voter's log ended differently, and the third was empty. The changed voter led, and all three ended with the wrong term.
No event changed.

## Cause

`DigestComparison` compares digests up to the last entry that two logs share, and finds that one by halving. A probe that met the changed entry
itself passed for the point where the logs part.

## Fix

Where a probe differs, the next entry is probed too. If the logs share that one, the search goes on above it. Two changed entries in a row can still
end it, which is among [the cases that stay open](W8-changed-entry-without-a-digest.md#what-stays-open).

## Test

`DigestComparisonTest.aSearchThatMeetsTheChangedEntryGoesOnBeyondIt` fails without the fix.

## Cost

Up to twice as many questions, at the start of a voter that has entries without digests.
