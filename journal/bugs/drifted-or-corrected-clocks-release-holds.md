# Clocks that had drifted, or were corrected, released holds early

**Found by** an independent check of operations, with a library that moves a process's clock.

| How it showed | Cause | Fix |
|---|---|---|
| Two of three clocks were 2 s off. A step of an hour on all three was believed. | [An earlier fix](clocks-trust-the-wrong-witness.md) let an outvoted clock take any step for a correction. | A confirmed voter holds every large step back, and accepts it once the others' time agrees. One that was over 30 s off tells no other process to hold back to its time. |
| All clocks stepped back an hour. A hold of 40 s was made 50 s later, and was released as soon as they were corrected. | The log's time stood still, and then leapt. Undoing a step back is by design no step. | `TimeLeaps` notes that leap as [an outage](clock-step-during-a-reboot.md), which counts towards no follow-up. |
| Two voters booted an hour ahead, and ignored the third, which had run on but was 2 s off. | A witness had to be within a second of the others. | Within 30 s will do. |
| The same in a rolling upgrade with reboots. | A voter with no file `clock` took its time for measured. | It yields to a witness, as after a reboot. |
| A voter that had missed `confirm-clock` set the others back when they restarted. | A starting process took a step from any voter. | One that has a note of its own from this boot, which the others agreed with, takes none. |

Letting the time run on through a step back was weighed and dropped. That step is just as often the correction of clocks
that were ahead, and the log would then stay ahead for good.

**Tests.** `FollowUpsTest.alsoIfTheClocksHadDriftedApart` and `undoingAStepBackReleasesNoHoldEarly`, `ClockStepDuringRebootTest.alsoIfTheyHaveNoNoteAndItHasDrifted`
and `RestartDuringClockStepTest.aVoterThatMissedItSetsNobodyBack`. All were seen to fail without their fixes.

**Cost.** A follow-up from before the step back is late by as long as the log's time stood still.

**Restarts.** An independent check of this fix found that a process which started after the step back missed the leap. It
now takes the earlier time from the file `clock`, also if the correction came while it was down. The test's two cases
with restarts were seen to fail without that.

**A correction just after a restart.** That test's case "before the hold" then failed once, on busy cores: a hold of 5 s was released after 0.2. A process first looked for a
leap once it had heard a majority, and could stamp a hold before that. A correction between its start and that look was seen by nobody. A process whose note has a step back now looks from
its start. `alsoBeforeARestartedVoterHasHeardTheOthers` keeps one waiting for the others, and failed before.

**A step back just after the first stamp.** In five rounds on four busy cores, `undoingAStepBackReleasesNoHoldEarly` failed twice, in two ways. Both causes were found by reading.

- A hold of 5 s was released after 0.27. A voter stamps once it has heard the others, but first noted the time in a round that began after it was confirmed. If the clocks stepped back in between, it
  had no time to measure the leap from. It now notes the time before it may stamp. Three scenes did not force the miss: a silent third voter, a step at the very first stamp, and the same in a founding.
  In each the first stamp came too late. `SlowClocksTest.aStepBackJustAfterTheFirstStampIsKnownToo` hides the confirmation from the clock's thread, and failed three times of three before.
  A sole voter hears nobody, and keeps a gap of one round, 50 ms.
- The test waited in vain for a voter's note of the step. That was its own mistake: a voter that has not applied the first event yet rightly takes the step for a correction. It now steps the clocks once
  every voter has the event. That miss was not forced.

An independent reading found that test's assertions as strict as before, but no test now has a voter whose log is empty at the step. It also suspects that a slow voter which restarts beside voters of
`d09e3105` can take its second answer for a leap, which would make holds late. Neither was followed up.
