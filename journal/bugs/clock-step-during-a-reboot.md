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

## No fix if every machine was down

Take two runs. In one, all machines are off for an hour and a minute. In the other they are off for a minute, and boot
with clocks that are an hour ahead. Every file, every wall clock and every monotonic clock is the same in both, so any
rule acts the same in both. The first must release its holds with no operator, so the second releases them too. Holding
back after every outage would make each power cut need a command, and let deadlines pass late meanwhile. The second case
of the test is an expected failure.
