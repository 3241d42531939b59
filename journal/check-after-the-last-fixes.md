# The fault check after the last fixes

[The independent check](../lab/blackbox/README.md) was run again, by people who wrote none of the store's code. **No run gave a wrong
answer or lost an acknowledged append,** and none had the verdict OUTAGE. Time limits were missed on full cores, and in C3 some calls
did not settle in time. **The hour of faults broke off after 41 minutes,** by a bug in the check.

## The standard set

It ran once on `3626781b`, with seed 668812, from the copy that was saved at `a69ddc4f`, unchanged. Six runs at a time took it from the front, and after
five minutes two more from the back, on four cores each. **The whole test suite shared the first six's cores for the first 12 minutes.** Other work
shared the other two's from the 17th minute to about the 23rd. 54 of 64 runs passed, and 4,205,496 calls were checked.

| Run | Verdict | Calls | Cores busy | Diagnosis |
|---|---|--:|--:|---|
| X2x3 | SLOW | 143,742 | 96% | K1: 183 late answers |
| X2x5 | VIOLATION | 61,881 | 97% | K1: not healthy in 90 s. One voter was indexing, and one copying. One late answer |
| XRx3 | SLOW | 138,298 | 97% | K1: 633 late answers |
| XRx5 | VIOLATION | 192,658 | 96% | K1: not healthy in 90 s after its last round, with four fifths of a copy made. 1,367 late answers |
| C3x3 | VIOLATION | 69,697 | 98% | 115 calls had not settled in 60 s. 175 late answers |
| X5x3 | VIOLATION | 24,327 | 99% | Not healthy in 90 s, since one voter's HTTP reads were late. 15 late answers |
| S3x3 | VIOLATION | 48,459 | 69% | K1: not healthy in 120 s, on its one core. The voter had begun to copy |
| S3x5 | VIOLATION | 59,674 | 67% | K1: not healthy in 120 s, on its one core. The voter had not yet begun to copy |
| XFx5 | SLOW | 68,983 | 94% | K1: 27 late answers before any fault, from a read replica under 19 s old |
| D3x3 | SLOW | 66,115 | 99% | K1: one late answer, while the end of the hour shared its cores |

These passed: X4x3, C1x3, C1x5, C2x3, XFx3, S2x5, Rx3, Rx5, T1x3, XVx3, RDx3, RMx3, X3x3, A1x3, F15x3, S1x3, S1x5, F11x3, F11x5, X1x3, X1x5,
D11x3, D11x5, RLx3, RLx5, F12x3, F14x3, F8x3, D8x3, F13x3, F7x3, F10x3, F10x5, F6x3, F6x5, F9x5, A2x3, D7x3, D7x5, F5x3, F5x5, F3x3, F3x5, F4x3,
F1x3, D2x3, D2x5, D4x3, F2x3, D5x3, D9x3, D10x3, D1x3, D6x5.

The first eight failures began beside the test suite. In each, the threads of the late nodes waited for a core over ten times as long as they ran.

- **C3x3 (P22).** This is how [H1](bugs/H1-costly-conditions-never-settle.md) showed. In the 60 s after the load, the leader got 18 s of a core.
  Most of the 84 calls that settled then did so in the first 22 s, and only a few after that. Afterwards
  its nodes were started again on eight free cores, and all 115 settled in 43 s. So they were slow, and not stuck. The verdict stands.
- **X5x3 (P18).** The emptied voter was ready after 51 s, and level with the leader at the limit. But 445 of its HTTP reads got no answer in 5 s, and the
  check wants one within 1 s. Its gRPC reads did far better. Why was not found. The schedule's later faults were not reached.
- **F7x5 was ended when time ran out, and not judged, but it was failing in the same way.** It had needed 82 s to become healthy, and 63 s after its faults were
  over it was not healthy again. In that time 678 of one refilled voter's 898 HTTP reads got no answer in 5 s, while its gRPC reads took 0.06 s at the median.
  The cores were full, but no other work was seen on them. [H2x3](check-after-the-third-fixes.md) once showed this too. **It looks like a bug of its own, and is open.**

To see what the test suite's load had caused, a developer ran five of the failed schedules once more, with the same build and seed, as the set was ending.
C3x3 and X5x3 passed. X2x3 passed, and X2x5 was ended when time ran out. XRx5 failed in the harness, since its nodes needed two minutes to start.
These do not replace the first verdicts.

## The hour

L1x5 ran on `6a2879e8`, with seed 75617, on eight cores of its own. The test suite and other clusters had the rest of the machine, and shared its disk.
**Its verdict was VIOLATION (`harness`), after 2,438 of its 3,600 s of faults.** The schedule copies a node's folder without a sync, to roll it back later.
The read replica lost power 0.03 s after such a copy, which took all of it, and `Rig.roll_back` then found no folder. `067f66ea` has since mended that.
There was no time for another hour in this check.

By then it had made 777 random moves (106 of which mended links), 16 power losses everywhere and 74 faults of the leader, over 308 terms with a leader.
After each round it was healthy within 28 s. The usual end of a run was then played by hand on a copy of its disks, and the unchanged checker judged 964,048 calls.

- All six nodes and the restored archive gave the same 350,922 events, and `kestrel verify` passed. No append was late, and no pause broke its limit.
- **The only complaint was P22, for 5,249 keys.** The recorder leaves calls in doubt until its end, and was killed with 13,187 open. In the 60 s allowed, on cores
  that two other runs shared, 8,379 were sent once more, and 8,203 of those settled. The rest were not reached, so that they settle is not shown.
  An earlier judgement, without those resends, also had only P22, 13,854 times.
- 825 HTTP reads took over 3 s, and 328 of them got no answer in 5 s. The check judges only the times of appends. All went to one node, 5 to 26 s after it
  had started. Only that node had the HTTP subscriber that starts from the beginning and never reads. That this is the cause is not shown.

## Earlier that day

Another tester made these runs on `36e0b64f`, at most two at a time by intent, while builds and other clusters used the machine's other cores. N1 to N5 were that
tester's own schedules, and are not in the project: a vanishing archive, changes of members beside old disks, two and four voters, `check-rule` and restores
to a moment, and a sole voter. 19 of 22 judged runs passed, counting a trial of L1, and 2,047,803 calls were checked.

| Run | Seed | Verdict | Calls | |
|---|--:|---|--:|---|
| L1x5 | 71002 | ok | 74,090 | A trial of two minutes |
| O4, O6, U2, A3, A4, G1, G2, G3, H1, H2, I1, each x3 | 71003 | ok | 983,257 | |
| K1x3 | 71003 | VIOLATION | 155,693 | K1: not healthy in 90 s. A voter needed about 11 s more to index. 19 late answers |
| L1x3 | 71004 | SLOW | 200,221 | K1: 15 late answers in a trial of ten minutes. By mistake, it and K1x3 overlapped on the same cores |
| K1x3, again | 71003 | SLOW | 133,168 | K1: 5 late answers, without that overlap. It does not replace the first run |
| N1x3, N2x3, N3x2, N3x4, N4x3, N5x1 | 71004 | ok | 397,174 | |
| Y2x3 | 71006 | ok | 104,200 | |

Three more starts failed in the harness, and were not judged. One was Y2x3 with seed 71005, whose program lacked H2 until `ef7cfeda`. One was N2x3 with seed 71004,
whose cause was not kept. The third left no record.

XVx3 passed with seed 62829 and 161,063 calls, on the fix that became `3fb78ac1`. That seed was chosen because it
[adds a founder again](bugs/removed-founder-is-refused.md), and two earlier runs that did not had been stopped.

## What was not checked

- Of the standard set, F7x5: time ran out.
- A full hour.
- Any commit after `3626781b`. Later ones change the search for a common entry in `DigestComparison`, the views on H2, and untyped numbers.
- The further set after `36e0b64f`, and U1, M1 to M3, O1 to O3, O5, C4 and Y1 even there.
- `torture`, and any promise that [the list](../lab/blackbox/PROMISES.md) marks "not by this check".
