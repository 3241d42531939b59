# Scenes that force the planted bugs

## The problem

`PlantedBugTest` planted each of 24 bugs in three voters, drew a fresh seed, and hoped that three seconds of random load
and faults would meet the bug. It missed by chance at least three times: [once](bugs/K6-planted-bug-missed.md),
[twice](bugs/planted-sync-at-a-roll.md) and [again](bugs/planted-bugs-hid-themselves.md). A miss did not say whether
the checker was blind or the bug had never been reached. It was also the suite's dearest class, at 2,087 CPU seconds.
Three of its bugs ran a second time on cores of their own, as `PlantedRareBugsTest`, for 359 more.

## Options

| Option | Verdict |
|---|---|
| A fixed seed | Not built. A seed fixes the choices, but not the timing of real processes. |
| A longer round, or a higher rate | Not built. It costs more, and only makes a miss rarer. |
| The simulation | It has ten bugs of the append path, in `PlantedInSimulationTest`. The others need what it does not run. |
| **A script for each bug, on the fault run's own cluster, clients and checker** | Chosen. |

## What a scene is

- Each bug is planted by the same changes to the same methods as before, and must break the same promise.
- A `Scene` makes calls through the run's recording clients. It judges nothing: `Checker` judges the record.
- The bug's first change also makes a file whenever it runs. `Stage.reach` deletes that file, takes the step that the
  scene is about, and fails unless the file is back.
- Order comes from construction. Rivals, or a hold and its payment, are members of one group. A restart empties the
  window. A held thread keeps an index behind.
- Where the node's own threads decide the moment, as with a flush of the index, the scene goes on until its client has
  seen the wrong answer, for up to two minutes. The checker must then see it too.
- Nineteen bugs need one voter only. No election can come between two steps there.
- The same scenes run on a sound store, and must break none of those promises. Otherwise a scene that recorded wrongly
  would pass. Three scenes are left out of that, since their promises are deadlines that other tests' nodes could make
  a sound store miss. They were played on a sound store once, and their promises held.

## What it costs

| Class | Before, CPU seconds | After |
|---|---:|---:|
| `PlantedBugTest` | 2,087 | 424. It took 176 s on three cores. |
| `PlantedRareBugsTest` | 359, and 140 s of the isolated cores | Gone. Its bugs have scenes. |

The earlier figures are from `times.txt`, and the later one is a single run on a shared machine. With ten scenes at a
time on three cores all 26 tests passed too, in 177 s.

## What is given up

The suite no longer shows that the *random* load meets these bugs, nor that the calls with which a round ends do.
`./kestrel test PlantedBugTest -Dplanted.underLoad=true` still plays the old round for each. `PlantedRaces` still plays
it in the suite, for two bugs that have no scene: its episodes showed them 2 and 3 times in one run, which is thin.

## What failed, and wrong guesses

- The scene of the rejoin rules first brought the third voter back. That voter rightly refused to serve, since it held
  a sale that the majority had lost. It now stays down, and the log is read from the other two.
- `ELECTS_LATE` was said to leave elections to JRaft's timer, after 1.8 to 5.4 s. So the first scene waited for a pause
  of three seconds, and none came: 53 pauses all lasted from 2.05 to 2.26 s. That matches the two seconds after which
  a silent link to a peer is given up, which also ends the wait for a leader. The bug thus breaks its promise by about
  80 ms, and any excuse for starvation hides it. Under load that was a matter of luck. The scene has no load, and cuts
  leaders off until five pauses have exceeded the promise. It stays on cores of its own, and passed once on three
  and once on two.

## The review

A reader who wrote none of the scenes found them as strict for the checker, and saw all 26 tests of `PlantedBugTest`
pass on two cores. Only `PlantedRaces` still asserts that a kept round, judged again, gives the same verdict.

## `ShortTortureTest` has no set-up to save

Its longest method took 179 s in one run on three cores, of which about 10 s came before the first fault. The dealt
faults took 28 s. The rest is the workload: 28 s for a swapped segment and a forked log, 25 for a sick voter, 25 for a
spare, 25 to settle and read the logs, and 28 for a wiped majority and an accepted loss. So it was left as it is.
