# An independent check of the index at the peak

It covers the changes of [the index at the peak](index-at-the-peak.md). It found no wrong answer.

## What broke

- [Native LZ4 left a file at each kill.](bugs/a-kill-left-a-copy-of-lz4.md) It was taken back.
- [A late flush did not rest in a backlog,](background-work.md#a-flush-that-was-always-late) and on full cores every flush became late. That is mended.

## What held

| What | How it was tried |
|---|---|
| Numbered names, and the order of chunks | Read, and `RunTest.namesThatLookLikeNumbersKeepTheirOwnCounts`: seven alphabets, leading zeros, both cases, endings of 1 to 58 bytes, 1 to 900 names, near misses, and 39,200 flipped bits |
| Uncompressed keys | The index of `e82adefd` opened a folder of 600,000 random keys that this build had flushed, and gave the same answer for each. |
| The heads of fences | Only read. Their test flips every bit. |
| Counts that take their filters' room | Only read. A filter stays until the counts beside it are packed. A hand-over between runs was not forced. |
| The files of a flush as one run | Only read. Such a run is neighbours that do not overlap, so their order within it changes no answer. |
| Rests of three seconds | The index's tests at a load average of 150 to 200 had no time-out, and a lasting backlog made progress. |

After the mends, `history --aged --scale 0.06` with 96 MiB for the index passed its audit, and answered every call, also through the kill of its leader.

## Why merges rose

At full size they rose from 0.6 to 0.9 cores a voter. Their cap is on bytes, and a byte costs more among more inputs. After the check of a merge began to compare heads, they took 0.66.
Those were different runs on different hosts, and the cause was not isolated. Without native LZ4 we expect about 0.72. The cap also doubles beyond 40 files in level 0, a number that was
chosen for 20 runs. A scaled run had no file there, so we do not know whether the full model reaches it, and left it.

## The changed tests

| Test | Verdict |
|---|---|
| `MergeCheckTest.aWrongMerge...`, with 28 flushes | As strict. It still needs a merge to happen. |
| `MergeCheckTest.soundMerges...`, with several files a flush | Stricter |
| `MergePlanTest`, whose tables have keys | As strict |
| `FlushRateLimiterTest.onBusyCoresItGivesWayUntilItIsLate`, at 1.9 | As strict for the new limit |

This check itself reversed `FlushRateLimiterTest.helpersNeverRest`, which required the fault. `helpersSitOutARushUntilCommitsComeNearToWaiting` replaces it. Nobody else has read that yet.
