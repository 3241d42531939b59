# A checkpoint was skipped if other work on the folder was under way

## How it showed

`DamageTest.aSoleVoterStopsAndSaysSoWhenItsLastWriteIsDamagedAsThePowerFails` failed once in a full run. With an interval of a
day, its one checkpoint never came.

## Cause

By reading: `Checkpointer.tick` set the next time, and then offered the work to a `BackgroundTask`, which drops it while another
run is under way. Marking the last commit of an idle log made such runs common.

## Fix

The checkpoint itself sets the next time.

## Test

That one. The race was not forced.
