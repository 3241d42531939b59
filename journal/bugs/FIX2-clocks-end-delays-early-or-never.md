# FIX2. Steps of the clocks ended holds early, or never

**Found by** independent checks of follow-ups and consumers, with a library that moves a process's clock.

| How it showed | Cause |
|---|---|
| Three steps of 25 s released a hold of 75 s within 4.5. | A step under 30 s is believed. |
| After the clocks had been a day ahead, a hold of 2 s was not released. | The log's time never decreases, and stood still. |
| A hold ended early when a third voter returned to two that had gone by a slow clock. | Nothing remembered that their time was behind. |
| While the log was ahead, a nack's delay began again with each leader. | By the log's time, none of it had passed. |

All have one cause: delays went by timestamps.

**Fix.** From entry format 6 they go by [a clock that only monotonic clocks advance](../elapsed-time.md). A cluster that is held at format 5 keeps these faults.

**Tests.** `DelayClockTest` simulates steps, pauses, restarts and deposed leaders under 40 seeds, and holds each delay to "never early, and no later than its
faults excuse". `MeasuredDelaysTest` does so on whole nodes, also through a restore and the move from format 5. The three expected failures of `SlowClocksTest` are
tests now. `ExportedFollowUpsTest.anImportCountsOnlyTheTimeThatItsSourceMeasured` and `PageRowTest` cover imports.
