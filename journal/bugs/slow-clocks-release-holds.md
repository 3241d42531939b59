# Slow clocks released holds early

**Found by** an independent check of follow-ups, with a library that moves a process's clock.

| How it showed | Cause | Fix |
|---|---|---|
| n2's clock was 50 s slow and n3 was down. n2 restarted and led. A hold of 30 s was released after 3.5, when n3 returned. | n2 had forgotten n3's reading, and of two clocks the earlier counts. A move to n1, which had it, did the same. | Voters pass their readings on, so all have the same median. |
| The same with n1 restarted too | Nobody knew n3's clock, and `TimeLeaps` noted only a return to a time that it had seen. | A leap that comes of one more clock is [an outage](clock-step-during-a-reboot.md). |
| All clocks stepped back, a voter was emptied and led, and they were corrected. A hold of 10 s was released after 0.3. | That voter could not note the leap, and heard of it from the others a round too late. | While the log's time stands still, voters tell each other the time from before the step. |
| A nack's delay of 6 s, made while the clocks were behind, ended after 1.3 under the next leader. Suspected by reading. | That leader took the leap for time that had passed. | The delay is stored with the log's time, and outages do not count towards it. |

**A wrong first try.** One more clock can also bring the first news of a confirmed step, which then counted for nothing.
`ClockStepDuringRebootTest.timeThatNoMachineMeasured…` showed it. A process that holds a step back, hears of one or has accepted one now notes no such leap.

| Other options, by argument | Why not |
|---|---|
| Every leap is an outage | A voter that missed `confirm-clock` would tell the others to put off what the operator had let fall due. |
| A leap up to any clock that was ever read is one | A single clock that is a day ahead would undo every later confirmation. |
| The later of two clocks | One fast clock would release every hold, and then freeze the log's time. |

**Tests.** `SlowClocksTest`, of which four were seen to fail.

**Cost.** An answer about the clock has about 20 bytes more for each voter. `d09e3105` ignores them, and sends none. A follow-up that is pending through such a
leap is late by at most the leap, or by as long as the log's time stood still. What was left of a nack's delay at a power cut is now left afterwards.
And while the log is ahead of the clocks, a nack's delay begins again with each leader, which it did not before. An independent check saw one of 12 s last over 28.
`aNacksDelayDoesNotBeginAgainWhileTheLogIsAhead` is expected to fail.

**Still open.** If the two voters stop before the third returns, nothing remembers that their time was behind, and the leap passes for an outage that was measured.
`norIfItReturnsAsTheOthersStart` is expected to fail. By reading, so it is if the third is elected within a second of its return. The fix to try is to keep the
readings, or the median's offset, in the file `clock`.

The leap also counts if the slow clock is corrected before the third voter returns, as an independent check of the fix found. That voter then holds a step back, and
the guard for confirmed steps takes any such step for one. `norIfTheSlowClockHasBeenCorrectedMeanwhile` is expected to fail. No fix was tried. The one to try is for
the answer to say that a step was confirmed, and to let only that leap count.
