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

## Still open

With three rules it is still refused, with the remedy. `gate-most-tags-under-three-rules` shows that. Smaller balances
would only move the line again: 100,000 rules may cover one tag, so no heap holds every legal append.

Invalid would be a wrong answer. Clients take "too large" to hold for every copy of a request, but this depends on the
rules and on the leader's heap, so an earlier copy that is still under way may commit. What is left is a documented limit
on tags times rules, which would lower a size, or a new kind of Invalid in every client. Neither was tried.
