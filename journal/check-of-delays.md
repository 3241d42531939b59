# An independent check of measured delays

It covers [the clock of delays](elapsed-time.md). The promise: no hold or nack ends early, or never, whatever the wall clocks do.

## What broke

Each has a test that failed before its fix. They are in `MeasuredDelaysTest` and `DelayClockTest`.

| Fault | Fix |
|---|---|
| The timer wrote the row for exports up to 50 ms after the first event that followed a step. An export that ended in between, or whose source crashed, had its import count the whole step. | The commit loop compares each batch of events with the clock, so the row is in that batch. |
| An import counted up to a second of lead that its source never tells. | From format 6, a delay that is known only by its timestamp gets that second. The simulation allows an import nothing now. |
| A nack that was stored at format 5 did not have the clock begun when the format moved under the same leader. A later leader began it, after any step. | The stored delay is awaited at format 5 too. |
| Nor did a nack whose consumer no worker had used under the present leader. | A log with a consumer and no reading gets one as soon as the format is 6. |
| A consumer that was opened before the voters knew the gap since a restore or an import counted that gap. | Its delays then keep what they had left. |
| `ElapsedWatch` knew a reading by its serial alone, which another history can use again. No way was found to show one process both. | It compares the whole reading. |

Telling exports of every millisecond would also end the second fault, but would put a row into most exports. Counting the second as an outage that ends at the switch would
make older outages lengthen every hold that is pending at an upgrade.

## What held

On real processes, with stepped wall clocks, after the fixes. The times are a client's, on a busy machine.

| Case | Delay | The hold ended after | The nack |
|---|---|---|---|
| Begun at format 5, then every voter goes back to `e82adefd` | 50 s | 50.2 s | 50.1 s |
| The same, then forward to format 6, five steps of 25 s, and the leader is killed | 150 s | 151.2 s | 151.2 s |
| Begun under `e82adefd`, and then the same | 100 s | 101.2 s | 101.2 s |
| A promotion that takes 6 s, on a clock that is a day ahead | 45 s | 51.2 s | 51.1 s |
| 36 changes of leader, with a step of all clocks before each | 40 s | 41.0 s | 40.6 s |
| An import after two steps of 25 s and a kill, about 3 s into the delay, on clocks a day ahead | 30 s | 28 s from the founding | the same |
| The same, on clocks an hour behind | 30 s | 28 s from the founding | the same |

- Holds of 400 days and of ten years show the right dates, and one of over 100 years is refused.
- `init` refuses a restored voter beside empty ones, so empty founders cannot hide the gap since a backup.
- An idle archive gained ten files in 40 s under a pending hold. They are partial segments, which the archive merges.
- 20,000 holds in a burst all ended, at most 0.3 s overdue. After all clocks had stepped back a second, each waited for its timestamp in a row of its own, and the
  worst was 2.5 s overdue. So such a step can break the target of a second. That is one run, and no benchmark.
- The four scripts of clocks pass. The planted `HOLD_EXPIRES_EARLY` is caught, 197 times in one round.
- Two fault runs at 500 appends a second, with clock jumps, kills, freezes and power losses, broke no promise: three minutes of seed 527371903 before the fixes, and
  four of seed 863997833 after them. An earlier start of the second was stopped halfway to free the machine, and was not judged.
- By reading: no row can be keyed behind the timer's cursor. The switch puts the clock beyond the tip's timestamp, and notes that tip before any later batch is
  proposed. A deposed leader's or a discarded batch's reading never reaches the watch, which looks only at the index. A rebuilt or copied index shows a reading later
  than it was taken, which only lengthens a delay.

## What remains

The leader knows of a nack from before format 6, or of an import, only once its consumer is used. An export that is taken before then does not tell its import of the
time that went unmeasured under that nack, so the retry can come sooner there. This is by reading.

Two earlier scripts expect an imported follow-up to fire at once if its delay has passed since the export: `runbook-history-from-read-json-strands-every-hold` and
`known-salvage-has-no-rules-so-a-follow-up-breaks-one`. Only the new cluster's wall clocks could say that it has, so the design is right. Their copies in
`lab/known-bugs` wait for the time that was left.

## The changed tests

- `FollowUpCheck` is right to excuse an early timestamp, since a hold on a log that is ahead must end. It does so from the first jump to the end of the run, which is
  wider than needed, but only for a release that nobody saw within 2 s. It also has a check by the harness's clock, which the old one lacked, and `Holds.areOver` is stricter.
  The fault run jumps only one voter's clock at a time, so steps of all clocks rest on `MeasuredDelaysTest`, the simulation and the scripts.
- The deleted expected failure of `ClockStepDuringRebootTest` has a sound proof. Two runs that leave the same disks and the same clocks cannot be told apart, and
  they need different timestamps.
- The tests that are held at format 5 keep their limits, and those that were expected to fail are stricter. The shortened fixture of `ExportedFollowUpsTest` and the
  reversed test of `confirm-clock` follow from the design.
