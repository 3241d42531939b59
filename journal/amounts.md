# Amounts

## The problem

A gift card kept as a running total is a serial boundary: each charge reads the last, and conflicts with every other. Tried
as a user would, it made 130 sales a second with a p99 of 4.5 s, and a writer that left out the condition overdrew it.
Limits and rules already solve that for counts, so they now also sum.

## The design

A posting may have an amount. A block's header and a tag's summary have the sums before them, in 128 bits, so a sum takes
the look-ups of a count. That is its roofline, and `SumCostTest` holds a cold sum to the reads of a cold count. In the
memtable and the window, amounts lie apart from the postings, so a tag without any pays nothing.

Not built: one event for each unit, which makes 2,500 events of 25 euros, and adding up the postings at each question, which
grows with a card's history. A first version kept a sum's state in every balance. One append may have half a million
balances, so that state moved into a class of its own.

`paths/amounts/SumCosts.java` has four million charges on a million cards:

| Processor time | Count | Sum |
|---|---|---|
| Indexing an event, without and with an amount | 0.32 µs | 0.57 |
| A card's first question after a start | 10.3, 4.0, 3.4 | 3.7, 3.1, 3.8 |
| Its second | 0.88, 0.80, 0.90 | 0.68, 0.74, 0.81 |

The 10.3 is the run's first pass, and the only one in which the index counted reads of its files. So this table says nothing about a cold disk.

## A storm on one stock

One node and the driver shared three cores of a busy machine, with 1,500 other appends a second. Seconds until all were
answered, in alternating runs. Every run sold exactly the stock, and passed its audit.

| Buyers | The node's ahead-of-time cache | `--rules` | `--stock` |
|---|---|---|---|
| 5,000 | none | 0.29, 0.33, 0.30 | 0.49, 0.50, 0.44 |
| 5,000 | trained without amounts | 0.36, 0.24, 0.21 | 0.56, 0.43, 0.36 |
| 5,000 | trained with them | 0.30, 0.27, 0.18 | 0.41, 0.27, 0.34 |
| 50,000 | trained with them | 1.78, 1.37 | 1.67, 1.48 |

The gap does not grow with the crowd, so it is no cost of a sum. The storm brings the run's first sale with an amount, and
we take it that code compiled without that branch is thrown away. `kestrel train` now has amounts, deadlines and follow-ups
in 6% of its calls, which cut the gap between the medians from 0.19 to 0.07 s. The driver has no such cache. What the
further branches cost a plain append was not measured.
