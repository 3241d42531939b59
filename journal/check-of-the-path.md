# An independent check of the append path, the client and the gateway

It covers the changes from `2903aa6a` to `a9eec97e8`, apart from picks, slow voters and the index. It found no loss and no wrong answer.
**No fault run passed,** though: each broke a limit of time. All ran on five cores beside the whole test suite, at a load average of 90 to 230.

## The runs

| Run | Seed | Commit | Result |
|---|---|---|---|
| `torture`, 3 voters | 590101 | `09b9c7185` | Hung in [its own forger](bugs/forgery-without-a-salt.md), and was stopped. No verdict. |
| The same, after that fix | 590101 | `23d3abc1c` | **Failed** `ANSWERED_IN_TIME`, 577 times in 2,366,229. Every other check that ran held. 114,977 events. |
| `torture`, 5 voters, `--secure` | 590102 | `a9eec97e8` | **Failed** `ANSWERED_IN_TIME`, 965 times in 2,264,592. Every other check that ran held. 152,941 events. |
| blackbox U1x3, from `e82adefd` | 590201 | `09b9c7185` | **Failed** P18 (not healthy in 90 s) and P41 (588 late). No wrong answer in 334,603 calls. |
| blackbox U2x3 | 590201 | `09b9c7185` | Stopped after 175 s, to free the cores. No verdict. |

The late answers came at most 4.6 s after their deadlines, in a few bursts. In the first run's examples, threads of the nodes had waited 2.4 to 4.8 s
for a core. In the second, most were the client's own answers, and half came from its `Backstop`, which has not changed and does not use
`Deadlines`. The load's calls wait on virtual threads, so the delay may lie in their scheduler. Its process never paused as a whole, and its heap was
capped at 1.5 GiB. Starved cores are the likely cause, but **that is not shown: these seeds still need a quiet machine.**

U1 went forward on all nodes while held at format 5, and back on all, with leaders killed in between. In the final upgrade one node took 23 s to log its first line
and 56 s to be ready, and the run ended there, before format 6. Its backup and its restored archive matched the log.

Recovery was so slow that few faults were drawn: 13 and 14 kinds. Neither run had a failed sync, torn writes or a fault of a front.

## The same seeds with more cores

To learn whether the cores were the cause, both seeds ran again on `8279a56ab`, side by side on 11 and 17 cores. The test suite's last
two minutes overlapped with their start. This does not undo the failures above.

| Run | Seed | Result |
|---|---|---|
| 3 voters | 590101 | No promise was broken. None of 1,068,145 answers was late. |
| 5 voters, `--secure` | 590102 | None of 1,381,508 answers was late. **Failed** `CONSUMERS_SKIP_NOTHING`: 90 s after the last fault, its two consumers stood at 467,821 and 452,680 of 491,070. |

The record shows that they were behind, and not stuck. Each got 5,000 to 15,000 messages in every 15 s up to the limit, at three or four
messages a call, and their oldest positions rose steadily. The check of each delivery found no message skipped or out of order. So long
chains on a few order keys, at one round trip a link, are the likely cause. **Whether the longer ticks or the slow voters among the faults
made that worse is not known.** The first run needed about as long to settle. Neither run had a failed sync.

In the second run, a voter whose processor was stopped for 342 ms at a time was named by another leader after 14.4 s, where promise 15
says five. That was not traced. The fault run allows a minute, so it does not check that promise's time.

## What was read

| Part | Finding |
|---|---|
| `BlockPacker` | A packer stops early only once another's result is published, and then returns that one. `join` uses one result for each part. Imports stay pinned. |
| Closed keys in `Slice` | Every other reader of the chains skips negative values. No closed key lay under the flipped bits of `FlippedWindowTest`. Two do now, one named like a tag. |
| `LookAhead` | It writes only its scratch arrays. A freed page and an index out of bounds are caught, and the real look-up makes its own checks. |
| `WitnessedBundle`, `BareGroup` | Lengths are checked, and whoever takes a body goes by its limit, not by its array. |
| Kept batches | Eight are in flight at most. Up to a heap of 128 MiB the limit on each is as before. |
| The salt | Only the commit loop draws one, and only at format 6. Imports and a restore's rules have none. It broke two forgers of the tests. |
| `BareSocket`, shared buffers | They had no test of order. `Http2Test` now has one, which fails if the look at Netty's queue is removed. That look misses what is written but not flushed, so every writer must flush at once, as all do. |
| `Deadlines` | A task that has a page ends only on its loop. |
| The client after an election | An append whose predecessor the old leader judged can now wait out the new leader's hold of 250 ms, where the client resent it sooner. It was not measured. |
| A crowd's window, ticks | They only delay. |

Not tried: salvage and export of salted batches by hand, many half frames on the smallest node, and the time of a failover.

## Changed tests

- `ConcurrencyLimitTest`: the two new tests are stricter, since they fix the very look at which each task ends.
- `EndedEpochTest` at format 5: right. Salted batches cannot be twins, and its assertions are the same.
- `AppendStagesTest`: stricter.
