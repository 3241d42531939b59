# The tests' running time

## The problem

CI took 35 minutes on 32 cores, and the aim was 15 with nothing less strict. Maven tests a module only once those that it
depends on have passed, even with `-T`, and the modules form nearly a chain. Within most of them one class ran at a time. The
analysis tripled the compilation before any test could start. Two `@Isolated` classes stopped all of `lab/cli` while they ran.
Last came the known bugs' scripts, with a build of their own, though no outcome of theirs could fail CI.

## What the classes take

[`times.txt`](../lab/suite/times.txt) has every class that is slow or takes ten seconds. These figures are from its first
version, measured in parts on four to six cores of a shared machine. For about 45 classes of `lab/cli` the CPU time is from 24
overloaded cores, and the seconds are scaled from that run by a guess. CPU time includes the nodes that a class starts.

| Module | Seconds, one after another | CPU seconds |
|---|---:|---:|
| `lab/cli` | 6,730 | 11,530 |
| `server/consensus` | 820 | 563 |
| `server/node` | 635 | 656 |
| `server/cli` | 210 | 262 |
| `server/index` | 179 | 233 |
| `integrations/views` | 163 | 195 |
| `server/log` | 114 | 152 |
| The other listed classes | 188 | 233 |
| The analysis, on two threads | 139 | 429 |

| Class | Seconds | CPU seconds |
|---|---:|---:|
| `BehindTheArchiveTest` | 414 | 965 |
| `RejoinTest` of `lab/cli` | 380 | 681 |
| `ReleaseTest` | 329 | 245 |
| `PreviousReleaseTest` | 217 | 240 |
| `ChargedMemoryTest` | 207 | 251 |
| `ShortTortureTest` | 121 | 320 |

So the suite needs about 15,000 CPU seconds: eight minutes of 32 full cores, and over two hours of two. No class is the limit.
The work is to keep the cores busy without starving anything.

## Options

| Option | Verdict |
|---|---|
| Surefire's `forkCount` | Not built. It fills the cores within a module, but the modules still wait for each other, and it knows no order by time. |
| One module with all tests | Not built. The shaded jars and the two versions of Spring Boot are tested by having different class paths. |
| One `mvn` for each module | Not built. Each needs the others installed, or builds them again under the feet of the rest. |
| A fixed number of JVMs, one for each class | Tried: 20 on 24 cores gave a load of 170, and two fault tests failed. One class keeps half a core busy, and another four. |
| Each JVM confined to a few cores | Not built. Many tests size their threads by the cores that they see, so they would find fewer races. |
| **A budget of cores, from each class's measured CPU time** | Chosen. It kept 4.9 of 6 cores busy over 27 classes of `lab/cli`, the compilation included. |

Maven still compiles and resolves, and JUnit finds and runs the tests. [`lab/suite`](../lab/suite/README.md) only orders
the JVMs and adds up their reports. `SuiteTest` plants each way in which it could overlook a failure.

## What each change gains

These are the times of what no longer lies on the longest path. No change was timed alone in a whole run.

| Change | Gain |
|---|---|
| All modules at once | The listed classes outside `lab/cli` take 2,300 s one after another, and now run beside it. |
| The analysis beside the tests | The tests start after a plain compilation, of about a minute on six cores. The analysis takes 139 s there. |
| Isolated classes on a quarter of the cores | 140 s in which the rest of the machine stood still. They passed on four cores, with builds on the other two. |
| Short classes share a JVM | Ten mostly take 2 to 30 s together. In a JVM of its own, even a trivial class cost about 4 CPU seconds. |
| The known bugs leave CI | One build of the release, and scripts of up to 300 s each. Not timed. |
| The previous release and Python's packages are prepared under a lock | Nothing. It keeps separate JVMs from doing it again. |

`--quick`, with the linters, took 5 min 49 s on six cores.

## What failed, and wrong guesses

- The tests on real processes were thought to spend half their time waiting. Most keep two cores or more busy. Their nodes
  already use only the quick compiler, and no flag was changed, since that would change the fault tests' timing.
- Times from overloaded cores understate how many cores a class wants: `RandomFaultsTest` took over 200 s there, and 85 on four
  cores within the budget. So `times.txt` should come from a run of the suite itself.
- A folder of seals for each JVM broke `OperatorsGuidesTest`, whose terminal emptied the environment. It now passes that one
  variable on. `ReleaseTest` drops it, so that the usual folder is still tested.
- The ports of the consensus tests were kept apart only within one JVM, which is why `BusyFollowerTest` ran alone. They are now
  claimed as `FreePorts` claims its own. The damage matrix shared a range with PostgreSQL, and now uses `ClaimedPorts`.
- `PlantedPauseTest` fails on two cores more often than not: three of four runs with seed 399731140, two of them under Maven at
  `2f8ca06c`. Its pause was thought to last twelve seconds. In the run that passed it lasted 3.5, of which 1.2 were excused, as the run's own
  load kept the voters from the cores. An excuse of 1.5 hides it. The test was left as it is.

## When the suite had doubled

With 4,280 tests it took 27,700 CPU seconds and about 20 minutes. Every process and thread was sampled through the last 17
minutes of one run, on a machine that did other work too.

| Processes | How many | CPU seconds | Of which |
|---|---:|---:|---|
| Nodes with the quick compiler | 1,471 | 12,345 | The main thread's start-up 2,783, the compiler 1,683, HTTP loops (their warm-up included) 1,251 |
| Test JVMs outside `lab/cli` | 122 | 4,938 | The optimising compiler 1,125 |
| Test JVMs of `lab/cli` | 108 | 3,084 | The optimising compiler 694 |
| The fault run's nodes | 67 | 1,021 | |
| Nodes with users' flags | 39 | 706 | |
| Maven: the analysis and the release | 5 | 699 | |

It was guessed that JVMs sized their threads for 32 cores. The nodes do not, and collectors' threads hardly show elsewhere.

| Option | Result |
|---|---|
| Nothing | A node's start takes 3.3 to 4.4 CPU seconds. |
| A class data archive | 2.2 to 3.0. With huge pages as well, 2.7 and 3.2. |
| **An ahead-of-time cache, made once for each compilation** | 1.7 and 2.2. Chosen: see `NodeClassCache`. `NoMajorityTest` went from 54 CPU seconds to 43, in one run each. Making it holds up the first slow classes of `lab/cli` for about 20 s. |
| Only the quick compiler in the JVMs that drive nodes | That class went on to 37. Not taken: it is 2 or 3% of the suite, and would weaken the tests that flood a node. |
| No HTTP warm-up in tests | Not built. It takes about 0.6 s a start, but tests of restarts under load should meet the start that users get. |
| A job starts only if all of it fits the budget | Simulated on `times.txt`: 9% longer on 32 cores, 36% on 8 and 43% on 2. Not taken. |

Refreshing `times.txt` did harm at first. By the rule of a thread for each four minutes, `PlantedBugTest` and
`BehindTheArchiveTest` got three each, and began together. With other work on the machine the load reached 240, and two tests
failed. A class now gets more threads only if it would otherwise outlast the whole run.

## Whole runs

| Commit | The machine | `.ci/run` | Result |
|---|---|---|---|
| `5b1755c3` | 32 cores, shared with other work; a load of 120 to 190 | 15 min 54 s | 10 of 3,501 failed |
| `1488c2dd` | 32 cores, shared for the first minutes | 11 min 8 s | 4 of 3,552 failed |
| `1bd8f769` | 32 cores, shared; a load of 70 to 125 | 22 min 2 s | 4,282 passed, in 27,707 CPU seconds |
| `c30f6cd2`, with the nodes' cache | 32 cores, shared; a load of 70 to 245 | 23 min 22 s | 2 of 4,292 failed, in 23,623 CPU seconds |
| `eb5db117` | 32 cores, shared; a load of 80 to 190 | 22 min 51 s | 4,297 passed |

The runner before took 35 minutes. The doubled suite has not been shown to take 15. The two cores have not been timed.
