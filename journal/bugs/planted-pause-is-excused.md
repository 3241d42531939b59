# The fault run excused a planted pause on crowded cores

## How it showed

CI found it, on 24 cores that it shared with the mutation tests and several builds, at a load average of about 120. `PlantedBugTest` planted
`ELECTS_LATE`, and the run saw the pause, but found no promise broken (seed 194950758). It had happened
[once before](K5-the-fault-run-excused-too-much.md), at a load of 300.

## Cause

The test was wrong, not the store. The run excuses a pause for as long as other processes keep the voters from a core. The test took twelve
seconds to be too long for that, but it ran beside a dozen other clusters. The run's record was not kept, so this comes from its report and from reading.

## Fix

That one case runs alone, as `PlantedPauseTest`. Its bug, fault, load, limits and choice of seed are the same. Work outside the suite can still make it miss.

## Test

`PlantedPauseTest` itself. Beside other work, at a load of 280, it missed too (seed 588089832). At the same load, but with a higher priority for the
cores, it passed. No test forces the miss.

## Cost

The suite takes about 25 seconds longer.
