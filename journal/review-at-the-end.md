# A second reading of the last changes

The reader wrote none of these changes. "Sound" means that reading found no fault. Only the runs that are named were
made, on two cores of a busy machine. **No lost append, wrong answer, crash or hang was found.**

## Changes that had had no second reader

| Change | What was asked | What was found |
|---|---|---|
| The flush's rests: `a0875799`, `a7113548` | Can a flush starve, so that commits stall? | No. It rests for at most half of the time, and not at all once 2.35 newer memtables are full. Commits wait at 3. Helpers used to never rest, so that test had to be reversed, and its successor checks both sides of the bound. The filter of keys now rests with its lock, which only its upkeep takes. |
| Slowed merges: `ab99377f` | Can files pile up? | Merges stop giving way at 68 files, and flushes wait only beyond 80. |
| The picks' memory: `dcd4a591`, `f59e46b0` | Can two picks that differ share a view? Can a token's count of unproven names drift? | Sound. The types that are left out change no rule's balance. Each entry is counted once, and taken off when it finds its pool or is dropped without one. |
| `/readyz`: `58884583` | Can all voters fail it at once? | Not for slowness: each needs a sound majority beside it. |
| The scans' line: `9689ee17` | Can a scan be left asleep? | Sound. It leaves the line on every path, and a missed wake-up costs 250 ms. |
| The resumed restore: `66ffa443` | Can a finished mark vouch for another log? | No, since it names the chain's hash and the last index. |
| The forgers' salt: `6781a1e2`, `a9eec97e` | Are the faults as strong? | They are stronger, and `Vandal` now asserts each length. |
| `P170` of the black box | Is it as strict? | For positions and types, yes. **An answer over HTTP that lacked its cursor passed.** `4fd76423` mends that. |

## Do the Python and TypeScript clients resend needlessly after an election?

The Java client [did](separate-machines-on-sale.md#after-an-election), for every append that had waited. Four clients
sent about 100 appends a second in all to three voters, whose leader was frozen five times for three seconds.

| Client | Appends | Took over 300 ms | Answered as a duplicate |
|---|--:|--:|--:|
| Python | 4,045 | 287 | 2 |
| TypeScript | 4,077 | 234 | 6 |

So neither has that fault, by one run each at a low rate. Python resends only when an attempt has ended. TypeScript also
gives an attempt up while its node names no leader, or an older term, and another node does better. That is how it
leaves a node that is cut off, and it can happen for a moment during an election. It was left as it is.

## The last day's changes

| Change | What was found |
|---|---|
| A resent pick waits for its first copy: `9adfaef7` | Sound. Every end of an attempt wakes the copies. `PickSimulationTest` passed seeds 1,000 to 1,599. |
| A stalled round's timestamp: `c76ff39c` | Sound. The late appends of `EndedEpochTest` and of the fault run's stalls have no extras, so they still meet the ended epoch. |
| Shorter refills of order keys: `861a127c` | Sound. `DeliveryTest` passed 3,000 seeds, and `StuckKeysTest` 400. A run of the latter with 3,000 was cut off after 250 s; at its pace that needs eleven minutes. |
| The collector's stops: `66ad664f` | Sound. A leader that only its collector stops has a best second near zero. |
| Scenes for the planted bugs: `491c613a`, `1f65e3c8` | Each bug has the same changes and must break the same promise, so they test the checker as strictly. They no longer test that the random load meets the bug, as [their entry](planted-scenes.md) says. `PlantedBugTest` passed, 26 of 26. `PlantedPauseTest` was not run. |
| The black box's picks and killed restores: `4fd76423` | No earlier check became looser. |
| Its schedule C2 may vouch: `dd257130` | Only in the turn in which every machine loses power, and only if the status asks for it. |
| Its `P72` lets follow-ups fire after a restore: `6e404152` | As strict. A lost or changed event moves the end of the common prefix back, and then fails. |
| Eight adapted reproductions: `6daa7e4c`, `fdf3c82e` | Each has its original's expectations and time limits, and still requires its trigger. They were not run. |
| The words of a voter that waits: `2048d482` | Both tests ask for the same name, behind a longer prefix. |
| The black box's `P160` allows an alarm after an accepted loss: `f3413462` | The old check was wrong. Only a copy that begins just after such a fork is excused. |
| A refill between two looks: `87966bc6` | Sound. A forfeit is skipped only where a tick a moment later would have skipped it before. |
| Copied segments are announced later, and tests wait for a token on every node: `560d50e0` | Sound. The test of copied segments no longer meets a kill before their checkpoint, which it did only by chance. |
| The black box's A4 and X4: `05d9230b` | Neither is looser. The archive's measured end can only be earlier, and the pattern of failing syncs matches more. |
| A voter's own load is judged by the cores that it has shown: `259fb2c4` | Sound. A true quota is exceeded by about 3% over three seconds, and a process that fills it would lose its excuse only at 67%. The figure never falls, but the clock was read some calls before the processor's time. `e66c1a7b` mends that. |

## Small things that were left

- Many copies of one pick, whose attempts are all refused, each go to the front of their line again after every
  refusal. That is quadratic, but cheap, and ends with their deadlines. It was not tried.
- A `restore --data` that is killed in the moment between finishing its folder and noting the replaced archive cannot be
  run again, and that voter never marks the archive. The other voters' restores do. It was not tried.

## "Confirm" and "turn"

In `node.commit`, `node.poll`, `node.pool`, `node.bundle` and the sequencer, a majority *confirms* its leader, indexes
*agree*, and a *turn* is a loser's on a hot tag. Picks had brought other meanings back, which `e3c076c7` renames.

These keep another meaning: the status's keys `confirmed` and `unconfirmed`, `confirm-clock` and a worker's `confirm`,
which users know; a confirmed process, in `consensus`; `FollowUpTurn`, which the patch for erasure names; and `turn()`
for one pass of a loop.

## The shorter manual

The pages on guarantees, histories, salvage, healing, membership, the archive and upgrading at `f2594d53` were held
against the new ones. No assumption or upgrade step was lost. The limits of healing are now in the node's README. Four
things were put back, by `a9614609` and `bb2f95d6`:

- Promise 11 had been weakened from "slows" to "blocks". It is whole again, and says which part is not kept.
- A voter that has agreed to a vouch takes no more part in the old history.
- A voter with uncommitted events beyond a fork point carries on. The new page said that all who saw beyond it stop.
- The copies in `cut/` may be deleted.
