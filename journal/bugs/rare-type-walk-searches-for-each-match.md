# A walk over a rare type of a common tag searched anew for each match

## How it showed

After [H1](H1-costly-conditions-never-settle.md)'s fix, the independent check's schedule X2 still left up to 192 appends
unsettled. Their backlog drained at two to five a second. On the log of one such run, of 278,721 events, a walk over the
`Refund` events of a tag that every event has took 548 ms of processor time. Reading all of that tag's blocks takes 20 to 40.

## Cause

After eight blocks without a wanted type, `TermCursor` finds the next match by bisecting the rest of its range with counts.
That is some 35 seeks, and pays if the match is hundreds of blocks away. But it did so for every match that was more than
eight blocks away. The seeks were not counted as steps either, so such a walk kept its turn at the core several times as
long as others did.

## Fix

Each search doubles the cursor's patience, up to 128 blocks, which is about what a search costs. So the first match is
found as quickly as before, and a long walk costs at most about twice the better of the two ways. The seeks count as steps.
The walk above now takes 28 ms.

Longer turns at the core for long walks were tried too. On very busy cores they made no difference (34 and 37 walks in 10 s,
against 40 and 40), so they were left out.

## Test

`ReadCostTest.aWalkOverATypeThatIsNotQuiteSoRareCostsNoMoreThanReadingEveryBlock`, which fails without the fix.

## Cost

A walk whose matches are thousands of blocks apart reads up to 120 more blocks for each.

## Review

The patience decides only when a search is made, and not what it finds. 2,000 random ranges, forwards and backwards,
with one tag or two and up to 512 blocks between matches, gave the same counts and matches as a plain list.
