# The most tags under two rules were refused for ever

## How it showed

A developer confirmed it.
It was left over from [the raised charges](raised-charges-refused-legal-appends-for-ever.md). A node with 512 MiB of heap
refused 640,000 tags under two rules each time.

Reading that code showed a sibling. An append that had committed was refused at each resend once more rules covered it,
so its sender could never learn the outcome that way.

## Cause

Each tag has a balance for each rule, and each was charged 184 bytes. Half of that is room for a copy, which is made when
the append runs out of time or the rules change. And the charge came before the look-up of the key.

## Fix

- An append whose balances could never fit twice does without copies, and is charged 88 bytes for each and 40 for each
  tag. While they are derived, the balances of a tag are linked, in place of a list for each. Whatever was admitted before
  is charged as before.
- If the balances find no room, the key is looked up, and a repeat is answered without them.

## Test

`ManyBalancesTest`, and `CheckProgressTest.balancesThatAreNeverCopiedLeaveNoProgressAndStillFollowTheRules`.

## Cost

Such an append must count its balances within one deadline, since a resend begins them again.

## Later

With three rules it was still refused, until balances were judged in pieces. `ManyBalancesTest` now has three.
