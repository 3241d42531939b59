# A voter never stood again if one that owed it digests was removed

## How it showed

A tester of [the fix for late digests](voter-stands-while-digests-are-late.md) started an upgraded voter just after another, which still ran
`a69ddc4f`, had been replaced. It looked healthy. When the leader later died, it and the newcomer elected nobody, and both said that no
action was needed. That took a slow link to the removed voter, and then showed in two runs of two.

## Cause

`DigestComparison` held the voter back for any node that owed digests, but ended its work once the present voters had been compared. It
was then held back for good.

## Fix

It waits only for present voters.

## Test

`DigestComparisonTest.norDoesOneThatHasBeenRemovedSince` fails without the fix. The tester's script passes.

## Cost

None.
