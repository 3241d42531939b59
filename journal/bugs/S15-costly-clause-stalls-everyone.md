# S15. One writer stalled all commits

## How it showed

One writer kept sending a legal group. Its first 40 members filled 40 slices of the window, and its last had a clause of
1,000 items of 16 long tags. A bystander's small appends waited for seconds, and the leader gave way again and again. A
wide append that met a change of the rules did the same.

## Cause

Both are work on the commit loop's one thread. `Slice` hashed each tag again for every item and every slice. And after any
change of the rules, `Findings.cover` derived all of an append's balances again.

## Fix

The window numbers and hashes a query's distinct tags once (`HashedQuery`), and each slice looks each of them up once.

An append with over 256 tags has its balances derived again in the pool, and only if the rules that cover its own tags
have changed. Sending it back at every change would have kept it out for as long as an admin was busy.

## Test

`CostlyClauseTest` has both. It compares the window's processor time with that of one pass over the query.

## Cost

Such a wide append waits for as long as the rules on its own tags change faster than its balances are derived.

## Review

By reading, it held. A wide append keeps its balances only if each of its tags is covered by equal rules, bounds included.
A query is still hashed on the serial thread, once for each clause.
