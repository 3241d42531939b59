# Three more ways in which a wrong time was believed

## How it showed

Independent checks of the core and of the store found them, with a library that moves a process's clock.

The clocks went back five minutes, the voters restarted, and a step of an hour forward was believed, which released a
hold. One voter booted 45 seconds slow and was corrected before the others started; they took over its "held-back step",
and an append committed after its deadline. And the one voter that had measured a majority's reboot was not heeded if
its process had restarted meanwhile.

## Cause

The file `clock` forgot the time from before a step back, and a clock that was behind the log took any step forward for
a correction, however far it went. A voter held back steps from a time that nobody else had ever shared. And that the
others had shared its time was known only to the process.

## Fix

The file keeps the time from before a step back, and whether the voters have shared this clock's time during this boot.
The log proves a step right only as far as its own time. A clock that is neither borne out so, nor inherited from a note
or another voter, takes steps as they come.

The same check showed that a clock which was always slow could pass for a witness, since of two clocks the earlier is the
median. A witness needs a majority of clocks that showed its time, and ceases to be one when it is outvoted.

## Test

`ClockFileTest.theTimeFromBeforeAStepBackOutlastsRestarts`, the last case of `SteadyClockTest`, and two cases of
`ClockStepDuringRebootTest`.

## Cost

If most voters boot far behind, elect a leader, and are then corrected, the part of the step beyond the log's time needs
`confirm-clock`.

## A restart in between

A voter that boots slow, restarts its process, and is then corrected, all before another voter starts, still set the
others back, since any note passed for a time that was borne out. The note now says whether it was. The second case of
`ClockStepDuringRebootTest.oneThatBootsSlowAndIsCorrectedBeforeTheOthersStartSetsNobodyBack` was seen to fail without that.
