# A late answer could skip the comparison of digests (W8)

## How it showed

A tester who traced a voter's start saw a frozen peer counted as compared, although it had given no digest. Nobody has shown a changed
entry spread that way.

## Cause

If two logs end differently, `DigestComparison` searches for their last common entry. A late answer ended that search as if it had found all
that they share.

## Fix

Such a search counts as an attempt that failed. The peer is asked again, as after late digests, up to thirty times.

## Test

`DigestComparisonTest.aVoterThatFallsSilentInTheSearchForACommonEntryIsAskedAgain` fails without the fix.

## Cost

The voter may wait one more turn before it stands.
