# A voter that restarted could miss a step that the others held back

## How it showed

A review found it by reading, and reproduced it on three real processes whose `clock_gettime` a preloaded library moved.
Two voters' clocks stepped forward by an hour, and both held that back. One restarted while the other was paused for a
moment. Both then stopped warning of the step. When the second restarted too, a hold of 30 minutes was released after 17
seconds, and the log's time was an hour ahead. With all three stepped, and two restarted together, one of the two missed
the step in one of three runs, with no pause.

## Cause

A process took a step over from the others only until it had read a majority's clocks. Of three voters that is the first
answer, which may come from one that knows of no step.

## Fix

It takes it from each voter's first answer, however late that comes. Only the voters that it knew at its start count, so a
new member cannot pull a running cluster's time back. The operator's confirmation ends this too.

## Test

`RestartDuringClockStepTest`.

A majority that restarts together is [another bug](restarted-and-new-voters-believe-a-step.md).
