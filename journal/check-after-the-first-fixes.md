# The fault check after the first fixes

[The independent check](../lab/blackbox/README.md) and `torture` were run by someone who wrote none of the store's code.
This page has every run. **None gave a wrong answer or lost an acknowledged append.** Calls that did not settle were
found, and then fixed. Healing on full cores still misses its limit, and one wait after an accepted loss is new.

The machine had 32 cores, and builds and other tests shared it. Its load average was 45 to 400, and 180 to 390 over each
ten minutes from the standard set on. Each run had four cores, which its own nodes and load nearly fill: "cores busy" is
their average. X2x3 means schedule X2, founded by three voters.

## What is open

- **Healing on full cores (K1).** Five runs of the standard set were not healthy in time. In X2x5, XRx5 and Rx5 a
  refilling voter was still copying after 90 s, and moving on. In S3x3 and S3x5, where all nodes share one core with a
  busy loop, a restarted voter took 75 s and over 120 s to open its ports. All were healthy after the last restart,
  with the load ended. The same five schedules have failed on `a69ddc4f`, X2 and S3x3 for other reasons. The two builds
  were not timed side by side, so a slowdown by the fixes is not ruled out.
- **A restart just after an accepted loss.** An emptied voter that restarts before it has entered the new history
  enters it as one that has lost data. If the third voter is gone, the cluster then waits until the loss is accepted
  again, and its status says so. This follows from the fix of L7, whose file says only that such a voter counts as rebooted.
- **A refilling founder's term rises** by one every 2.4 s while there is no leader and its log still says that it is
  alone. It went from 3 to 40 in M1x1 of seed 162602, and was 5 after a restart. No answer was affected.

## The standard set, on `40493175`

It ran once, unchanged, with seed 128420, on 24 cores and at a high priority. 59 of 65 runs passed, and 5,478,300 calls
were checked. On `a69ddc4f`, 56 had passed. The runs for L14, L20 and C3's form of H1 now pass.

| Run | Seed | Verdict | Calls | Cores busy | Diagnosis |
|---|--:|---|--:|--:|---|
| C3x3 | 128420 | ok | 33,354 | 96% | |
| XRx3 | 128420 | ok | 98,899 | 97% | |
| X5x3 | 128420 | ok | 56,066 | 96% | |
| X2x5 | 128420 | VIOLATION | 157,390 | 98% | K1: not healthy in 90 s |
| X2x3 | 128420 | VIOLATION | 188,162 | 97% | H1: 148 calls never settled |
| X4x3 | 128420 | ok | 73,229 | 93% | |
| XRx5 | 128420 | VIOLATION | 214,647 | 97% | K1: not healthy in 90 s, and 6 late answers |
| C1x3 | 128420 | ok | 158,405 | 96% | |
| S3x3 | 128420 | VIOLATION | 52,132 | 83% | K1: not healthy in 120 s |
| S3x5 | 128420 | VIOLATION | 60,979 | 84% | K1: not healthy in 120 s |
| XFx3 | 128420 | ok | 85,888 | 94% | |
| C2x3 | 128420 | ok | 172,386 | 92% | |
| Rx3 | 128420 | ok | 62,618 | 94% | |
| C1x5 | 128420 | ok | 286,308 | 96% | |
| S2x5 | 128420 | ok | 132,608 | 96% | |
| XFx5 | 128420 | ok | 153,868 | 96% | |
| RDx3 | 128420 | ok | 89,110 | 94% | |
| XVx3 | 128420 | ok | 95,262 | 95% | |
| X3x3 | 128420 | ok | 74,625 | 89% | |
| A1x3 | 128420 | ok | 56,301 | 80% | |
| F15x3 | 128420 | ok | 70,879 | 64% | |
| S1x3 | 128420 | ok | 72,230 | 84% | |
| RMx3 | 128420 | ok | 192,967 | 89% | |
| Rx5 | 128420 | VIOLATION | 220,278 | 96% | K1: not healthy in 90 s |
| T1x3 | 128420 | ok | 221,609 | 95% | |
| X1x3 | 128420 | ok | 36,896 | 93% | |
| F11x3 | 128420 | ok | 83,560 | 94% | |
| S1x5 | 128420 | ok | 86,437 | 95% | |
| D11x3 | 128420 | ok | 25,301 | 95% | |
| X1x5 | 128420 | ok | 57,113 | 98% | |
| RLx3 | 128420 | ok | 79,873 | 68% | |
| RLx5 | 128420 | ok | 68,778 | 81% | |
| F12x3 | 128420 | ok | 57,110 | 84% | |
| F11x5 | 128420 | ok | 137,544 | 96% | |
| D11x5 | 128420 | ok | 87,856 | 99% | |
| F8x3 | 128420 | ok | 65,208 | 87% | |
| D8x3 | 128420 | ok | 52,747 | 94% | |
| F14x3 | 128420 | ok | 65,739 | 97% | |
| F13x3 | 128420 | ok | 115,401 | 95% | |
| F7x3 | 128420 | ok | 56,389 | 96% | |
| F6x3 | 128420 | ok | 35,931 | 65% | |
| F10x3 | 128420 | ok | 58,443 | 68% | |
| F10x5 | 128420 | ok | 62,351 | 88% | |
| F6x5 | 128420 | ok | 41,253 | 87% | |
| F9x5 | 128420 | ok | 39,507 | 98% | |
| A2x3 | 128420 | ok | 33,115 | 90% | |
| D7x3 | 128420 | ok | 67,971 | 94% | |
| F5x3 | 128420 | ok | 43,218 | 80% | |
| F5x5 | 128420 | ok | 49,155 | 94% | |
| F3x3 | 128420 | ok | 37,121 | 80% | |
| F3x5 | 128420 | ok | 34,890 | 94% | |
| F7x5 | 128420 | ok | 210,676 | 98% | |
| F1x3 | 128420 | ok | 36,047 | 90% | |
| D2x3 | 128420 | ok | 40,311 | 85% | |
| F4x3 | 128420 | ok | 69,129 | 94% | |
| D7x5 | 128420 | ok | 154,607 | 99% | |
| D4x3 | 128420 | ok | 44,983 | 98% | |
| F2x3 | 128420 | ok | 21,860 | 82% | |
| D2x5 | 128420 | ok | 57,484 | 96% | |
| D3x3 | 128420 | ok | 47,977 | 97% | |
| D9x3 | 128420 | ok | 30,088 | 96% | |
| D5x3 | 128420 | ok | 38,372 | 90% | |
| D1x3 | 128420 | ok | 13,891 | 93% | |
| D10x3 | 128420 | ok | 31,953 | 93% | |
| D6x5 | 128420 | ok | 21,815 | 98% | |

In X2x3 the idle cluster settled only two wide conditions a second. On that run's disks and under one core, a crowd of
them was sent for 30 s: `a69ddc4f` settled none, and `40493175` settled 23. So H1's first fix had helped, but not enough.
[The rest of its cause](bugs/rare-type-walk-searches-for-each-match.md) was fixed in `6f0094b3`.

## On `419dc3ea`

X2x3 and C3x3 were repeated with their seed because of that fix. The others are further schedules.

| Run | Seed | Verdict | Calls | Cores busy | Diagnosis |
|---|--:|---|--:|--:|---|
| X2x3 | 128420 | ok | 152,709 | 93% | |
| C3x3 | 128420 | ok | 27,502 | 79% | |
| Y1x3 | 162601 | ok | 55,848 | 80% | |
| H1x3 | 162601 | ok | 124,625 | 92% | |
| I1x3 | 162601 | VIOLATION | 51,532 | 93% | The check: it read the imported events from the restored log alone. The rest of the two logs was identical. |
| A3x3 | 162601 | ok | 83,383 | 91% | |
| K1x3 | 162601 | ok | 182,008 | 96% | |
| H2x3 | 162601 | ok | 32,123 | 96% | |
| Y2x3 | 162601 | ok | 103,474 | 92% | |
| O4x3 | 162602 | ok | 60,279 | 93% | |
| O5x3 | 162602 | ok | 68,773 | 86% | |
| M1x1 | 162602 | VIOLATION | 177,795 | 60% | The restart after an accepted loss, above. Calls could not settle while the cluster waited. |

## On `e9ba7c21`

This has the later changes to who may vote. 18 of 19 runs passed.

| Run | Seed | Verdict | Calls | Cores busy | Diagnosis |
|---|--:|---|--:|--:|---|
| M1x1 | 163200 | ok | 140,991 | 74% | |
| O1x3 | 163200 | ok | 62,776 | 86% | |
| O3x1 | 163200 | ok | 106,747 | 83% | |
| U1x3 | 163200 | ok | 194,493 | 96% | |
| O2x5 | 163200 | ok | 38,118 | 92% | |
| M2x3 | 163200 | VIOLATION | 246,380 | 69% | The restart after an accepted loss, above |
| U2x3 | 163200 | ok | 223,135 | 98% | |
| F6x3 | 163200 | ok | 35,529 | 86% | |
| O4x3 | 163200 | ok | 62,015 | 96% | |
| I1x3 | 163200 | ok | 45,454 | 94% | |
| F5x3 | 163200 | ok | 42,628 | 91% | |
| D2x3 | 163200 | ok | 39,324 | 93% | |
| O5x3 | 163200 | ok | 74,590 | 91% | |
| D11x3 | 163200 | ok | 24,448 | 97% | |
| D9x3 | 163200 | ok | 29,327 | 97% | |
| D7x3 | 163200 | ok | 100,124 | 98% | |
| F7x3 | 163200 | ok | 56,604 | 98% | |
| D10x3 | 163200 | ok | 31,983 | 97% | |
| XVx3 | 163200 | ok | 177,267 | 96% | |

M2x3 was ended by hand once it had waited for five minutes. The loss was then accepted again on its disks, and the record
was judged against that log: no answer was wrong, and no append was missing. The other complaints follow from the wait:
calls that did not settle, a history that never served, and the old leader, which stops by design and was started again.
M2 was left as it is, and fails whenever a kill falls into that moment.

`torture` had three minutes of faults in each run, in edition `v4`, on four cores.

| Cluster | Seed | Verdict | Errands started |
|---|--:|---|--:|
| Three voters | 163201 | No promise was broken | 400,599 of 402,655 |
| Five voters | 163251 | No promise was broken. No sync failed, so that was not checked. | 531,055 of 569,415 |
| Three voters, `--secure --replicas 2` | 163301 | No promise was broken | 463,352 of 515,588 |

There was no time on this commit for M2x5, D4x3, O1x5, F6x5, O3x3, D1x3, D2x5, X2x5.
U1, U2, M2, O1 and A3 have never run with five voters. No later commit was checked.

## While the further schedules were written

These ran on cores that were shared with builds and tests, so their time limits say little. First on `8189f857`:

| Run | Seed | Verdict | Calls | Cores busy | Diagnosis |
|---|--:|---|--:|--:|---|
| A3x3 | 1540 | VIOLATION | 124,251 | 93% | The check looked for the archive in the wrong folder. K1: not healthy in 90 s, though all were ready. |
| M1x1 | 1540 | VIOLATION | 91,410 | 86% | The check: at 20 kB/s no entry reached the founder within 60 s |
| U1x3 | 1540 | SLOW | 229,381 | 96% | K1: 31 late answers |
| I1x3 | 1540 | VIOLATION | 100,537 | 89% | The check put back a copy of an import without `import --check`. The node rightly refused it, so no log was read, and all else follows. |
| O1x3 | 1540 | ok | 71,323 | 95% | |
| H2x3 | 1544 | ok | 52,704 | 98% | |
| Y1x3 | 1544 | ok | 66,054 | 92% | |
| Y2x3 | 1544 | ok | 89,004 | 91% | |
| H1x3 | 1544 | ok | 95,361 | 92% | |
| K1x3 | 1544 | ok | 141,752 | 92% | |

M2x3, O3x1 and O4x3 were stopped unfinished, and were not judged. Then on `40493175`:

| Run | Seed | Verdict | Calls | Cores busy | Diagnosis |
|---|--:|---|--:|--:|---|
| M1x1 | 155501 | VIOLATION | 99,738 | 93% | The check expected a loss to accept, but the founder had not restarted, and so the two elected a leader |
| U2x3 | 155501 | SLOW | 165,847 | 97% | K1: 4 late answers |
| O4x3 | 155501 | VIOLATION | 45,988 | 100% | The check let the moved node lead, which one voter cannot call by design. The old process then stayed frozen. |
| O5x3 | 155501 | VIOLATION | 174,716 | 98% | The check took a start of the stranger for one of its namesake (`P23`). K1: still copying after 90 s. |
| O3x1 | 155501 | SLOW | 205,517 | 100% | K1: 81 late answers |
| O3x3 | 155501 | SLOW | 268,574 | 99% | K1: 59 late answers |
| O2x5 | 155501 | ok | 43,607 | 100% | |

I1x3 was stopped unfinished. A3x3 was stopped while it was being judged, and judged later: 96,121 calls, cores 100% busy,
no violation.

## The reproductions

On `4d28809a`, 115 of the 123 scripts that reproduce the bugs of `a69ddc4f` passed, and one more once the machine had the
Python package that it lacked. Six showed their bug: H3, H6, H8 and H14, which are [open](../lab/known-bugs/README.md).
The script for views on H2 gave no verdict, since it takes a reader's error for a failed set-up. It had
a replacement, which passed, until [the final fix](bugs/W10-view-on-h2-is-not-exactly-once-after-a-crash.md) let it pass too.

## Changes to the new schedules after they had failed

No limit of the standard set was changed. A review, by reading, found one of these weaker, and it was undone:

- M1 refills at 200 kB/s from a longer log, and restarts the founder before the loss is accepted.
- After its failure with seed 162602, M1 only noted the wait for the third voter. That asked less than before, so its pass
  on `e9ba7c21` proves less. It requires service without that voter again, and has not run since.
- M2 follows a status's advice after 20 s, not 60.
- O4 hands the lead back until the moved node is confirmed. O5 gives the stranger a name of its own in the record, makes
  it before the load, and uses segments of 1 MiB in place of `--size tiny`.
- A3 finds the archive's files. I1 checks the copy that it puts back, and reads the restored log as it reads the others.
