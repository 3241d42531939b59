# A step of the clocks during a reboot was believed, and a confirmation could be forgotten

## How it showed

Both were left by [the earlier fix](restarted-and-new-voters-believe-a-step.md), and the tests reproduced them. Two
voters that came back from a reboot an hour ahead outvoted the third, which had measured the outage. And `confirm-clock`
answered up to half a second before the file `clock` had the news, so a crash brought the step back.

## Cause

The median gave a clock that had just booted the weight of one that had run on. The file was written by a loop of its
own.

## Fix

From a reboot until it is confirmed, a voter holds back to any voter whose clock has run on and was not outvoted before.
That one disregards it meanwhile. The second condition keeps one slow clock and one reboot from dragging a cluster back.

A voter answers a confirmation only once its file is synced, and a majority must answer.

## Test

`ClockStepDuringRebootTest`, and `RestartDuringClockStepTest.aConfirmationIsOnAMajorityOfDisksBeforeItIsAnswered`.

## If every machine was down

Take two runs. In one, all machines are off for an hour and a minute. In the other they are off for a minute, and boot
with clocks that are an hour ahead. Every file, every wall clock and every monotonic clock is the same in both, so any
rule acts the same in both. Holding the log's time back after every outage would make each power cut need a
command, and let deadlines pass late meanwhile. So timestamps and deadlines follow the clocks, which stays an expected
failure.

It was a wrong guess that holds must follow them too. A hold may be late but never early, so in both runs the time that
nobody measured is left out of its delay.

- The file `clock` is renewed every 15 seconds. When a process is confirmed, it takes the latest time up to which any of a
  majority was up. If that is over 30 seconds ago, it notes an outage (`Outages`), and tells the other voters.
- The leader fires nothing until then. It postpones a follow-up by the part of its delay that lies in outages. Holds that
  are made afterwards are on time, and the log's format does not change.
- A step between the boot and the first election lies within that outage.
- A second start after a reboot forgot that its clock was unmeasured, and then outvoted the witness. The file keeps that now.

Tests: `ClockStepDuringRebootTest.timeThatNoMachineMeasuredDoesNotCountTowardsAHoldUnderAnyLaterLeader` and
`alsoIfTheyRestartAgainBeforeTheyHearIt`, both seen to fail without the fix, and `OutagesTest`.

Cost: after a real outage of every machine, each pending follow-up is late by its length. A voter syncs a small file
four times a minute, and asks for the others' clocks 20 times a second until it is confirmed. A restore has no such file,
and counts all the time since its backup.
