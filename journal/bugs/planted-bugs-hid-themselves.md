# Three planted bugs hid themselves

`PlantedBugTest` missed `FILTER_MISSES_KEYS` with seed 496997647. It asks only whether the promise broke, so we counted how often, for each bug, with random
seeds on busy cores. Most broke theirs from twenty to thousands of times in a round. These did not:

| Bug | Violations in a round | Cause | Change |
|---|---|---|---|
| `FILTER_MISSES_KEYS` | 21 to 40 in three runs, but 1, 3 and 1 in three others | Twelve memtables answered for the keys that the load looks up. And once a key had committed twice, the nodes rebuilt their indexes, and refused the look-ups at the end. | Its nodes drop a memtable once it is flushed, and their audits pass. |
| `SUM_IGNORES_THE_WINDOW` | 1 to 27 in 13 runs | It overlooked a card's load too, and so declined the charges that were to overdraw it. | It overlooks only charges, and the fault is `FOLLOWER_LAGS`. |
| `BALANCE_IGNORES_THE_WINDOW` | 3 to 42 in 11 runs | With slow disks the leader refused most of a rush, whose buyers came back one by one. | The fault is `FOLLOWER_LAGS`. |

The two bugs in the tags' summaries also need memtables to leave, and now drop them likewise. No promise, rate, length or choice of seed changed.

Afterwards the filter's bug gave 47 to 224 violations in four runs, the sum's 18 to 21 in three, and the balance's 23 and 24. Those are few runs.
The thinnest that are left are `RULE_APPLIES_LATE`, with 6 to 56 in five, and `STALE_FRESH_READS`, with 9 to 268 in thirteen. `ANSWERS_HTTP_LATE` gives 5 to 7,
since it stalls each node once. `REJOIN_RULES_OFF` and `ELECTS_LATE` were not counted.

**A wrong guess:** that rivals would meet in the window more often if every sync took 100 ms longer. That gave fewer violations, and two misses in nine runs of the sum.
