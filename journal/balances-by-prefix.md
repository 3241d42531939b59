# Balances by prefix

**The problem.** A new web server replayed 360,000 events to draw 60,000 seats: 8 s and 670 MiB in Python. `rule check` could list them in 0.4 to 0.7 s, but needed the right to change rules, and
each of its pages had another head.

All figures here are from a very busy machine, on three cores. Trust the ratios.

## The index

| Option | |
|---|---|
| List the tags, and look each one up, as `rule check` does | A random read for each cold seat, and 60,000 summaries pushed through the cache that appends use. Not built. |
| Keep a table of balances for each rule | New bytes on the append path, and a scan of history when a rule is set. Not built. |
| **Scan the tails** (`SummaryListing`) | They lie in the order of their tags, and hold each type's count and sum. Nothing new is stored. |

A page is a function of the question, the head and the tag that it follows. It is read from the present view, so a stream holds nothing, and any node can carry it on.
The client sends the rule back when it resumes, since that may have changed. A caller can so name any rule, which is harmless: its types are checked against the token, as a query's are.
The tag at which a search has paused is never sent, because it may have only events that the token cannot read.

Memtables are hash tables, so each page goes through the names of those that are not yet flushed. That is bounded by the memtables' size and not by the prefix: 2 ms for 50 seats among
420,000 names once compiled, and 14 ms before. Sorting them would cost the append path, so it stays.

Pages are columns, not a message for each row, to spare Python and TypeScript an object that they would only copy. Rows were not measured.

| 60,000 seats of six events each, three nodes | First call | Later calls |
|---|---|---|
| Java | 440 to 890 ms | 93 to 116 ms |
| Python | 130 to 340 | 101 to 130 |
| TypeScript | 320 to 520 | 117 to 174 |
| HTTP | 150 to 340 | 131 to 214 |

Until the node's compiler had finished, later calls took 180 to 260 ms. A map on a cold disk was not measured.

## A fleet at once

On a busy log no two fresh reads have the same head, so a cache of pages would never hit. While one listing is under way, those who need a later head wait for up to 250 ms, and then
all take the next (`SharedBalances`). 400 readers who came within a second cost 6 to 8 listings. The pages are read on the threads that all streams share, a quarter of the pool.

I took that for enough, and was wrong. A shared page costs nothing to fetch, so hundreds went onto the event loops at once. `PagePace` now spaces large pages.
One node on two cores, 1,000 appends a second, 400 readers who only took the bytes, four crowds each:

| | Appends' median | Their p99 | The last reader is done |
|---|---|---|---|
| No readers | 1.5 to 2.0 ms | 3.5 to 42 ms | |
| Shared | 3.8 to 5.7 | 34, 67, 69 and 710 | 1.7 to 4.8 s |
| Shared, and 16 MiB a second a core | 1.5 to 1.7 | 8.5, 9.1, 15 and 15 | 18 s |

So the buyers are spared at the readers' cost: 600 MB through one small node. Three nodes of eight cores would take 1.5 s by that rate. With three nodes and the readers on the same three cores,
where each node takes all three for its own, the p99 still went from 11 to 20 ms up to 61 to 86. It has not been measured at the full rate of an on-sale.

The shared pages were at first a cache outside the memory account. `ChargedMemoryTest` passed only at its second attempt, when that was full. They are now charged, and go with the last reader.

## Choices where the contract is silent

- `types` replaces the rule's types for the newest event. A tag with none of them has no type and position.
- An unknown rule is Invalid, but only after a fresh look. So is a prefix outside the rule: an empty answer would show every seat as free.
- Sums are exact, in 128 bits, unlike the balance in a Declined.

The example shop keeps its SQL view. Its page shows each ticket's buyer and promo code, which a balance does not have.

Tests: `PrefixBalancesTest`, `SharedBalancesTest`, `PagePaceTest`, `BalancesTest`, `ReadScenarios`, `ScopeMatrixTest`, `CursorGuardTest`, `ChargedMemoryTest` and `PreviousReleaseTest`.
