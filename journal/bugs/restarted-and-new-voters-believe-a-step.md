# Restarted and new voters believed a step of the clocks

## How it showed

An independent check of follow-ups found it, with a library that moves a process's clock. A hold of 30 minutes was
released within 17 seconds when two of three voters restarted together (`known-restarted-majority-believes-a-held-back-step`),
when the step came during a restart of all (`known-clock-step-during-a-restart-releases-holds`), and when two voters were
replaced (`clock-new-voters-believe-a-held-back-step`).

## Cause

What a voter had accepted ended with its process. And a new node with no `--voters` took itself for a sole voter, whose
clock needs no comparison, so it never listened to the voters that it learnt of later.

## Fix

`ClockFile` notes the steady time with the machine's boot and uptime. Within a boot the next process works out what the
time must be. The uptime is that of `/proc/uptime`, and not the monotonic clock, so a laptop that sleeps while its cluster
is down raises no alarm. After a reboot a step that was held back stays so, unless that would take the time back to before
the note. The seal was the other place for this, but it is lost at a reboot, and removed whenever it is in doubt.

A process takes a step from any voter until it is confirmed. Taking it from every voter that is new to it was rejected: a
newcomer with a wrong clock could then pull a running cluster back.

At first the note was not renewed while a step was held back. An independent check found that a reboot which corrected the
clock then had the step taken off the right time. It is renewed every five seconds now.

A clock that is corrected during an outage longer than the step is held back wrongly, with the alarm, until
`confirm-clock`. A step that comes while most machines are down is believed: nothing tells it from a long outage.

## Test

`ClockFileTest`, and two cases of `RestartDuringClockStepTest`. Its older case and one of `LeaderClockTest` delete the file,
so that they still depend on the other voters' word.
