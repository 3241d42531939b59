# Two long tags of one query could evict each other's tails

## How it showed

`ReadCostTest.anIntersectionReadsNoBlockOfTheHugeTagTwice` failed once, with no change near it.

## Cause

The cache of recent tails gives each term a pair of slots, chosen by a hash that is keyed anew in each process. Long
histories always took the second. If a query's two tags shared a pair, each pushed the other out, at every question. The
test's index has 16 pairs, so it failed in about one run of 16. No answer was wrong.

## Fix

A long history that is pushed out of the second slot moves to the first.

## Test

`ReadCostTest.twoLongHistoriesThatShareTheirSlotsAreBothKept` picks two tags that share a pair.
