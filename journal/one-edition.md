# The fault run has one edition

**The problem.** The fault run had seven editions, so that a recorded seed would draw the same faults and calls for ever. The default stayed at
the fifth. So the run that is prescribed after a change to the commit path had no faults of fronts, and no amounts, follow-ups or consumers.

| Option | |
|---|---|
| Make the latest the default | Six editions would be kept for seeds that nobody plays. A seed never fixed the timing of processes anyway. |
| **Keep one, with every fault and call** | A seed replays on the build that printed it, and `--faults` still narrows a run. |

**Tests that changed.** 19 planted bugs and `SilentBucketTest` ran on the sixth edition, and two rounds of `ShortTortureTest` on the fifth. They now have
the whole load, and those two all faults. No limit or rate changed. `ScheduleTest` lost the four cases that listed each edition's faults. It keeps
its recorded episodes, and now checks that a long run deals every fault.

In one run of those classes on busy cores, every planted bug was caught. `PlantedBugTest` took 2,235 processor seconds, against 2,087 on record.
Most bugs broke their promise 23 to 647 times. The thin ones were `WRONG_INDEX_IS_LEFT_ALONE` with 1 and `ANSWERS_HTTP_LATE` with 5, which the run forces,
and `ELECTS_LATE` with 4, which still depends on chance.
