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

## Back to their first form

Those changes, and two earlier ones that moved the filters' bugs into every look-up, made the bugs easier where they should have made the run sharper. All five bugs are now planted as at first, in the same
methods and under the same faults. Their nodes keep their memtables and their audits. Only the checks that would make a node notice the bug and rebuild its index stay off.

The run ends with more calls of its own, which draw from none of the round's dice:

- Sixteen times it makes a sale, appends 125 KB of new tags, and asks every node for all these sales' keys and counts. So some are asked for just after they have left memory, and before the filter's
  pages are next built, which had mended `FILTER_MISSES_KEYS`.
- A group overdraws a limit, and another a card whose load every index has. A group's members meet in the window however slow the commits are.

| Bug | Violations with no random load | At the usual rate |
|---|--:|--:|
| `FILTER_MISSES_KEYS` | 243 | 240 |
| `DIRECTORY_MISSES_TAGS` | 220 | 199 |
| `SUMMARY_IS_APPLIED_TWICE` | 192 | 217 |
| `BALANCE_IGNORES_THE_WINDOW` | 31 | 27 |
| `SUM_IGNORES_THE_WINDOW` | 516 | 31 |

Each figure is one run with a random seed, on busy cores.
