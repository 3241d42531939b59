# The fault check after the second fixes

[The independent check](../lab/blackbox/README.md) and `torture` were run again, by someone who wrote none of the store's
code. This page has every run. **None gave a wrong answer or lost an acknowledged append.** Time limits are still missed
on full cores.

Each run had four cores of 32, at a high priority. Builds and tests shared the machine, whose load average was 115 to 315
during the standard set. X2x3 means schedule X2, founded by three voters.

## What is open

Both belong to [K1](bugs/K1-K3-K4-limits-of-speed.md).

- **Healing on a starved core.** In S3x3 and S3x5 all nodes share one core with a busy loop. The restarted voter opened
  its ports after about 90 s and over 120 s, and was not ready within the 120 s allowed. With the load and the loop ended,
  all restarted and were healthy within 11 s. S3x3 then ran on `a69ddc4f` and `7a8809f5` side by side, with one seed. Both
  missed the limit. The earlier build first said that it was recovering its log after 33 s, and crashed at 93 s.
  The later one said so after about 40 s.
  So the fixes did not bring this failure, though one pair of runs cannot show or rule out a small slowdown.
- **Late answers from a node that has just started.** In X5x3, X1x5 and F13x3, 13 appends with a deadline of 2 s took up to
  3.4 s, while the cores were 100% busy. The worst of each run went to a process that was 11 to 12 s old. `torture` shows the same.

X2x5, XRx5 and Rx5, which [did not heal in time before](check-after-the-first-fixes.md), were now healthy within 37 s. The
seed and the machine's load were different, so that proves no gain. The wait after an accepted loss did not show in M1, M2 or M3.

## The standard set, on `bb09f64c`

It ran once, unchanged, with seed 193617, on 24 cores. 60 of 65 runs passed, and 3,690,002 calls were checked. The whole
test suite shared those cores for its first four minutes. A first start ran nothing, since its folder could not be made.

| Run | Verdict | Calls | Cores busy | Diagnosis |
|---|---|--:|--:|---|
| C3x3 | ok | 32,287 | 77% | |
| XRx3 | ok | 77,441 | 83% | |
| XRx5 | ok | 85,476 | 88% | |
| X2x3 | ok | 110,547 | 82% | |
| X5x3 | SLOW | 49,372 | 90% | K1: one late answer |
| X2x5 | ok | 139,593 | 88% | |
| C1x3 | ok | 105,044 | 83% | |
| S3x3 | VIOLATION | 50,272 | 50% | K1: not healthy in 120 s |
| X4x3 | ok | 77,191 | 69% | |
| S3x5 | VIOLATION | 58,750 | 51% | K1: not healthy in 120 s |
| C1x5 | ok | 115,167 | 90% | |
| XFx3 | ok | 64,488 | 84% | |
| S2x5 | ok | 81,660 | 86% | |
| C2x3 | ok | 97,124 | 86% | |
| Rx3 | ok | 53,524 | 84% | |
| XFx5 | ok | 80,484 | 92% | |
| Rx5 | ok | 50,580 | 89% | |
| X3x3 | ok | 62,169 | 82% | |
| T1x3 | ok | 64,733 | 88% | |
| RDx3 | ok | 64,789 | 83% | |
| XVx3 | ok | 67,533 | 89% | |
| A1x3 | ok | 47,249 | 76% | |
| F15x3 | ok | 106,742 | 68% | |
| S1x3 | ok | 67,122 | 78% | |
| RMx3 | ok | 144,073 | 80% | |
| F11x3 | ok | 59,486 | 84% | |
| S1x5 | ok | 66,201 | 89% | |
| D11x3 | ok | 26,137 | 90% | |
| X1x3 | ok | 41,737 | 91% | |
| F11x5 | ok | 59,762 | 90% | |
| RLx3 | ok | 56,718 | 70% | |
| X1x5 | SLOW | 68,260 | 96% | K1: 11 late answers |
| F12x3 | ok | 45,158 | 82% | |
| D11x5 | ok | 70,787 | 94% | |
| RLx5 | ok | 54,409 | 84% | |
| F8x3 | ok | 53,772 | 85% | |
| F14x3 | ok | 45,015 | 92% | |
| D8x3 | ok | 40,160 | 87% | |
| F13x3 | SLOW | 69,764 | 90% | K1: one late answer |
| F7x3 | ok | 50,546 | 90% | |
| F10x3 | ok | 45,237 | 72% | |
| F6x3 | ok | 32,327 | 69% | |
| F10x5 | ok | 43,211 | 86% | |
| F6x5 | ok | 35,338 | 90% | |
| F9x5 | ok | 30,365 | 92% | |
| A2x3 | ok | 23,545 | 84% | |
| F7x5 | ok | 91,086 | 95% | |
| F5x3 | ok | 39,344 | 78% | |
| D7x3 | ok | 55,245 | 89% | |
| F3x3 | ok | 30,269 | 78% | |
| F5x5 | ok | 41,772 | 92% | |
| F3x5 | ok | 25,301 | 87% | |
| D7x5 | ok | 59,772 | 95% | |
| F1x3 | ok | 34,585 | 85% | |
| D2x3 | ok | 37,826 | 79% | |
| D4x3 | ok | 32,487 | 88% | |
| F4x3 | ok | 50,458 | 88% | |
| D2x5 | ok | 44,630 | 89% | |
| F2x3 | ok | 19,144 | 67% | |
| D3x3 | ok | 35,692 | 91% | |
| D5x3 | ok | 35,230 | 84% | |
| D9x3 | ok | 26,416 | 88% | |
| D1x3 | ok | 15,461 | 88% | |
| D10x3 | ok | 25,841 | 87% | |
| D6x5 | ok | 18,098 | 95% | |

## The further set

G1, G2, G3, M3, O6 and A4 are new, for the faults behind these fixes. They have not run on a build without the fixes, so
nothing shows yet that they would catch those bugs. M1x1 and M2x3 have the seeds with which they failed before.

| Commit | Run | Seed | Verdict | Calls | Cores busy | Diagnosis |
|---|---|--:|---|--:|--:|---|
| `a69ddc4f` | S3x3 | 193617 | VIOLATION | 54,186 | 48% | The same, and the restarted voter crashed |
| `7a8809f5` | G1x3 | 193701 | ok | 42,827 | 77% | |
| `7a8809f5` | G2x3 | 193701 | ok | 62,534 | 89% | |
| `7a8809f5` | M3x3 | 193701 | ok | 68,994 | 88% | |
| `7a8809f5` | O6x3 | 193701 | ok | 82,268 | 85% | |
| `7a8809f5` | G3x3 | 193701 | ok | 87,793 | 91% | |
| `7a8809f5` | A4x3 | 193701 | ok | 102,556 | 86% | |
| `7a8809f5` | M1x1 | 162602 | VIOLATION | 79,733 | 77% | The check: there was no loss to accept |
| `7a8809f5` | M2x3 | 163200 | ok | 113,923 | 83% | |
| `7a8809f5` | S3x3 | 193617 | VIOLATION | 50,158 | 48% | K1: not healthy in 120 s |
| `7a8809f5` | O1x3 | 193701 | ok | 67,816 | 83% | |
| `7a8809f5` | G1x5 | 193701 | ok | 30,296 | 95% | |
| `7a8809f5` | O3x1 | 193701 | ok | 96,265 | 85% | |
| `7a8809f5` | M1x1 | 162602 | ok | 108,151 | 79% | |
| `7a8809f5` | U1x3 | 193701 | ok | 157,400 | 91% | |
| `9253d2c6` | O5x3 | 193701 | ok | 74,409 | 94% | |
| `9253d2c6` | O4x3 | 193701 | ok | 60,707 | 97% | |
| `9253d2c6` | A3x3 | 193701 | ok | 83,342 | 86% | |
| `9253d2c6` | H1x3 | 193701 | ok | 99,782 | 90% | |
| `9253d2c6` | Y1x3 | 193701 | ok | 50,199 | 79% | |
| `fbbaa10c` | O2x5 | 193701 | ok | 36,571 | 90% | |
| `fbbaa10c` | O6x3 | 193702 | ok | 93,167 | 89% | |
| `fbbaa10c` | M3x3 | 193702 | ok | 70,826 | 92% | |
| `fbbaa10c` | I1x3 | 193701 | ok | 57,174 | 84% | |
| `fbbaa10c` | H2x3 | 193701 | ok | 30,889 | 92% | |
| `fbbaa10c` | K1x3 | 193701 | ok | 99,912 | 92% | |

In G1 appends through the other voters paused for 1.05 s at most. In A4 the archive lacked 1.0 s at most, of 5 s and one
upload. In G2 a founder won the first election, and an added voter the second.

**M1 was changed after it failed.** It restarts a half-refilled founder so that there is a loss to accept. Since `d370a4da`
such a voter keeps a seal and counts. So the two elected a leader, `--accept-loss` was rightly refused, and the schedule
gave up. No answer was wrong. That founder now reboots as well. No limit or demand was changed. One start of the changed
schedule ran nothing, since the failed run's folder was in its way. A second reader found it as strict: the reboot restores
its premise, and `LaggardTest` has the restart.

## `torture`, on `7a8809f5`

Each run had three minutes of faults, in edition `v5`, on four cores. Both broke `ANSWERED_IN_TIME`, and nothing else.

| Cluster | Seed | Errands started | Late answers |
|---|--:|--:|---|
| Three voters | 193711 | 386,111 of 409,815 | Two, by up to 3.4 s, from a node that had opened its ports 3 s before. Its threads waited over 2.5 s for a core. |
| Five voters | 193751 | 324,504 of 363,303 | Three, by up to 3.1 s, before the first fault. The run's own client gave them, and its record has gaps of up to 1.4 s then. That looks like six cold processes on four cores, but is not proved. |

After its faults, the second run was moved to cores that two other runs were using.

## What was not checked

There was no time for U1x5, U2x3, U2x5, M2x5, O1x5, O3x3, A3x5, A4x5, G3x5, Y2x3, nor for `torture` with TLS, with read replicas or in edition `v4`.
The standard set did not run on any commit after `bb09f64c`, and nothing recorded here ran on a commit that the tables do not name.
