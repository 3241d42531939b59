# The independent check after the redesign of voting

Who may vote, what a vouch does, the archive's say and the log's chain had all changed. The authors had fitted `lab/blackbox` to that, and no
changed schedule had run to its end. This check, by none of them, reviewed those changes, added rows P148 to P165 to
[the promises](../lab/blackbox/PROMISES.md), and ran what half an hour held.

**No run lost an acknowledged append or gave a wrong answer.** Of 20 runs, four failed: one schedule was out of date, two had mistakes of this check's own, and one was SLOW.

## The authors' changes

| Change | Verdict |
|---|---|
| X1, R, XR: a vouch beside an empty disk | **Looser, mended.** Its 20 s of waiting came on top of the limit even if no vouch followed, and the status alone decided that one was due. Now they count, and a sound voter must have rebooted. |
| `P58`: the id may change by a vouch | **Looser, mended.** The row lost "and then always", and nothing judged a fork point. Now a vouch that ends a wait must change the id, a history must follow a command, and `P149` judges its ancestors. |
| G2: an old disk for an empty one | **A case was lost,** and P115 was reworded to fit. G4 has the empty founder again, with the vouch that it now needs. |
| XV: a third spare | As strict, but nothing tried the removed id. It must now be refused. |
| D9: a vouch in place of service | Less available, by design. Commits must still not wait for the refill. The command's own time now counts against the 30 s. |
| M1, O3x1, O6: grown by `2f8ca06c` | As strict for safety. In one case of O3x1 the two sound voters now keep their seals. `run` now asks for `--earlier`. |
| G3: `log/outline` for `log/digests` | As strict for a new cluster. No schedule spoils the digests of an upgraded one. Not run. |
| K1, Y2, the load's record of statuses | As strict, by reading. K1 and Y2 were not run. |
| F5, XF | **Forgotten.** Both can leave a rebooted voter beside an empty one. They now vouch as X1 does. XF was not run. |
| M3 | **Forgotten.** `member vouch` now watches its node for 150 s, and M3 kills that node and waits for the command. It now has `--timeout 8`, which has not been run. |

U2 no longer syncs the earlier release's disks before a power cut. U1 and U2 must end in format 4, anchored. No run may leave a `lost` suffix. N1 to N3 are new.

## The runs

The seed was 58213 throughout. Each run had four cores. Other work kept the machine's 32 cores full: the load is its one-minute average as the
run ended, and "busy" is of the run's own cores. The runs marked "frozen" used the copy of the schedules and checker from before these changes.

| Run | Commit | Load | Busy | Calls | Verdict |
|---|---|---|---|---|---|
| O3x1 | `b857c467` | 141 | 93% | 134,133 | ok |
| M1x1 | `b857c467` | 104 | 92% | 148,948 | ok |
| O6x3 | `b857c467` | 140 | 89% | 119,351 | ok |
| N1x3 | `b857c467` | 145 | 76% | 121,486 | ok. The sealed leader set its tail aside and followed; the rebooted one stopped, as documented. |
| U2x3 | `b857c467` | 125 | 93% | 142,930 | ok |
| N2x3 | `b857c467` | 170 | 84% | 96,700 | ok |
| U1x3 | `b857c467` | 141 | 93% | 182,303 | ok; the longest pause was 0.37 s |
| F5x3, frozen | `b857c467` | 140 | | | **Did not heal** (1). Stopped by hand, so its record was not judged. |
| X1x3 | `8107ef57` | 163 | 83% | 76,422 | ok. `--doctor` on it caught 54 of 54 forgeries, three of them new. |
| XVx3 | `8107ef57` | 131 | 96% | 114,854 | **VIOLATION** `P156` (2), and nothing else |
| XRx3 | `8107ef57` | 119 | 92% | 124,200 | ok, with one vouch |
| N3x3 | `8107ef57` | 129 | 95% | 87,488 | ok |
| F6x5, frozen | `8107ef57` | 117 | 92% | 39,274 | ok |
| M2x5 | `8107ef57` | 121 | 95% | 143,303 | ok |
| M3x3 | `8107ef57` | 149 | 45% | 525,471 | **VIOLATION** `P58` twice (3), and nothing else |
| G4x3 | `8107ef57` | 147 | 94% | 109,825 | ok |
| F5x3, mended | `51a73025` | 145 | 68% | 62,575 | ok, with one vouch |
| XVx3, mended | `8107ef57` | 133 | 97% | 184,781 | ok |
| U1x3 | `51a73025` | 76 | 96% | 182,933 | ok; the longest pause was 0.29 s |
| U2x5 | `8107ef57` | 74 | 97% | 312,254 | **SLOW** `P41` (4), and no violation |

One more start of XV ended at once, since its folder existed.

1. Two of three disks were emptied, and one came back without its seal. An empty disk adds nothing, so the cluster waited, and its status named
   the vouch. That is the design, and the schedule was out of date.
2. The new step asked to add the removed node before its process listened, and got a true 503. It now waits for the node.
3. The new rule dated a history by the load's first sight of it. M3 had killed the node before that, for 150 s. The schedule itself saw both
   histories within seconds of their commands. With that date the same record passes.
4. One append, through n4 in the phase "mixed releases lose power", took 3.1 s with a deadline of 2 s. Six nodes and the load shared four cores, which were 100% busy.
   That fits the known issue about full cores, but its cause was not traced. About 620 reads in that run, nearly all over HTTP, were late or unanswered too, which the check does not judge.

## Six later runs

On `f102b2f5`, with seed 70419, F11x3, RDx3, A1x3, G3x3 and C1x3 passed, and **F1x5 broke a time limit (SLOW)**. The counts above and the list
of what was left open are from before these runs.

## Schedules from before that can no longer pass

Only F5 was run to see it. The rest is from reading.

| Schedule | Why |
|---|---|
| F5, X1, D9; and R, XR and XF with some seeds | A reboot beside an empty disk now needs a vouch. |
| D2, D9 | Their vouch changes the history's id, which the old `P58` forbids. |
| XV | It adds a removed voter again under its old id. |

## Left open

- Not run: G2, G3, D2, D9, A1 to A4, O1, O2, O3x3, O4, O5, R, XF, the C schedules, and the schedules of damage (F11, RD, RM). Only three runs began with five voters.
- No run here has a phase that measures the two seconds of promise 12 after a leader's fault.
- The rig has no false vouch, no `member adopt`, and no Kestrel client across a vouch.
- If the node that `member vouch` was sent to dies, the command is silent for 150 s. Before it says that nothing listens, it prints that node's last status,
  with both "No action is needed" and "No safe command ends this wait".
- The changes that this check made to the schedules have had no review of their own.
