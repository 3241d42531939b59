# The fault check before and after the third fixes

[The independent check](../lab/blackbox/README.md) was run again, by someone who wrote none of the store's code. This page
has every run. **None gave a wrong answer or lost an acknowledged append.** Time limits were missed on full cores.

## The standard set

It ran once on `66874052`, unchanged, with seed 463956, three runs at a time on four cores each, at the usual priority. The whole test suite shared
those cores for the first 48 minutes, and took about a quarter of them when that was measured. The load average was 150 to 450.
54 of 65 runs passed, and 4,357,052 calls were checked.

| Run | Verdict | Calls | Cores busy | Diagnosis |
|---|---|--:|--:|---|
| X2x5 | SLOW | 157,240 | 92% | K1: one late answer |
| S3x3 | VIOLATION | 51,912 | 70% | K1: not healthy in 120 s |
| S3x5 | VIOLATION | 57,918 | 68% | K1: not healthy in 120 s |
| XFx5 | SLOW | 73,506 | 98% | K1: 7 late answers |
| S2x5 | SLOW | 121,322 | 95% | K1: 10 late answers, and a pause of 2.08 s |
| Rx3 | SLOW | 100,668 | 98% | K1: 8 late answers |
| Rx5 | SLOW | 114,459 | 99% | K1: 69 late answers |
| T1x3 | SLOW | 109,247 | 93% | K1: 3 late answers |
| XVx3 | SLOW | 115,818 | 97% | K1: 154 late or missing answers |
| A1x3 | VIOLATION | 58,309 | 95% | The check: the node had stopped before `backup` first called it |
| F11x5 | VIOLATION | 37,335 | 97% | K1: not healthy in 90 s and 426 late or missing answers, beside three benchmarks |

These passed: X2x3, XRx3, XRx5, C3x3, X5x3, X4x3, C1x3, C1x5, C2x3, XFx3, RDx3, RMx3, X3x3, F15x3, S1x3, S1x5, F11x3, X1x3, X1x5, D11x3, D11x5, RLx3, RLx5, F12x3, F14x3, F8x3, D8x3, F13x3, F7x3, F7x5, F10x3, F10x5, F6x3, F6x5, F9x5, A2x3, D7x3, D7x5, F5x3, F5x5, F3x3, F3x5, F4x3, F1x3, D2x3, D2x5, D4x3, D3x3, F2x3, D5x3, D9x3, D10x3, D1x3, D6x5.

- **S3 (P18, P67).** The restarted voter was up after 89 s in S3x3, and after 125 s in S3x5. In S3x3 it then gave up three copies of the
  log. Twice "too few other voters say that they serve", while both did: by reading, `CopyPeer.QUICK_LIMIT` gives that question one
  second, and `SegmentCopy.requireBacking` takes no answer for a no. F11x5 lost a copy with the same words. Once "the file is shorter": by
  reading, a source holds compression back for only 5 s after each call (`FileService.GIVING_NANOS`). Neither was tried apart.
- **Late answers (P41).** Leaving F11x5 aside, each went to a process that was under 50 s old, while the cores were 97 to 100% busy. Most
  came within 20 s of its saying that it was up, and some before. Against a deadline of 2 s they took up to 5.2 s, or the recorder gave up at 5 s.
- **S2x5 (P40).** The cut-off leader gave up after 0.85 s, and its successor won only the second term after that, at 1.8 s. A follower was refilling.
- **F11x5 (P18, P41).** The three `limit-` scripts of `lab/known-bugs` ran at once, and each pins itself to the machine's last four cores,
  which this run had. All five nodes slowed in the seconds in which they began, and a killed process took 5.7 s to end. The emptied voter was
  ready after 89 s. The schedule's last four faults were not reached.
- **A1x3 (P72).** The schedule stops the backup's node 2.5 s after it starts the command, which knows only that address. The command set up its first
  connection after 5 s, so there was no backup to move. It exited with 4 and said why. The earlier backup and the archive were restored, and were right.
  Before its second backup the schedule waits for a file that the first has left, so it does not wait for this one to begin.

## Requests and faults that no schedule had

A new recorder and checker send random queries, conditions, limits, groups and rules through HTTP, unary and streamed gRPC, UmaDB's protocol (with
tracking and resends) and `/dcb`. They use UUIDv7 keys from the past and the future, names that are alike, long or hold a NUL, and more than 1,023
types. They also judge `check-rule`, `explain`, subscriptions and timestamps (the last from V5 on). They do not judge deadlines or pauses. Each of seven forged
records was caught. Each run had two cores, which other clusters shared.

| Run | Seed | Faults | Calls | Verdict |
|---|--:|---|--:|---|
| V1x1 | 101 | Kills, a deleted index, appends of up to 10,000 events | 23,537 | ok. Two earlier starts failed by mistakes in the recorder. |
| V2x3 | 102 | Eight kinds, on the leader | 22,396 | ok |
| V3x3 | 104 | Those of XR | 14,779 | ok |
| V5x3 | 106 | 1,638 stalls of single running threads, hand-overs, kills, an empty disk | 22,411 | ok |
| V6x3 | 108 | One clock at a time stepped, by 30 s to 400 days | 22,581 | ok. Every timestamp was within 2 s, and each such node warned. |
| V7x3 | 109 | Those of V2, with heaps of 60 MiB | 30,534 | VIOLATION, the check's: one read gave the right first 199 of 200 events and said `truncated`. Such a node cuts an answer at 256 KiB, where `store.proto` says "a few megabytes". A first start had wrong JVM flags. |

V5's archive was restored to three positions and three times (P74). Events, 400 keys and closed keys, and the rules were those of that moment.

## Other runs, on those two cores, with seed 463957

| Run | Verdict | Calls | Diagnosis |
|---|---|--:|---|
| O3x3 | VIOLATION | 35,651 | K1: the starved `member add` said "No node answers" of a leader that served, so no old disk was tried. 4 late answers. |
| H2x3 | VIOLATION | 118,333 | K1: not healthy in 90 s, and 67 late answers. The restarted voter was ready after 56 s. For the next 46 s its HTTP reads took over 4 s at the median, its gRPC reads 0.7 s, and the others' 0.05 s. Why was not found. |
| G1x3 | ok | 32,689 | The others paused for 0.87 s at most. |
| F1x3, F2x3, F3x3, F5x3, F6x3, F7x3 | ok | 322,192 | |

## The list of promises

The documents that were read (guarantees, API, membership, healing, archive, replicas, security, operations, compatibility, indexing, and the changes to
the others) drop no promise of the list. They have gained three exceptions, which the list's last table lacks:

- P4, P23: an append can be lost if old and empty disks together are more than a minority.
- P54: the cluster waits if a log names its node as the only voter and others in `--voters` are silent, and if a voter reboots within a change from or to one voter.
- P40: a stalled leader may wait up to ten timeouts while it judges an append of 1 MiB or more.

These promises are on neither list: a leader's wrong clock is outvoted (V6); a cut-off node ends its subscriptions after about ten seconds; `check-rule` is exact (V);
a costly append goes on from where its last attempt ended (C3); an archive that is ahead stops the cluster, also across restarts; UmaDB's tracking position only grows (V).

## What was not checked

The rest of the further set (U, M, the other O, A3, A4, G2, G3, H1, I1, K1, Y), `torture`, S3 buckets, Axon, P75, and an accepted loss that gives up acknowledged appends.


## On `b8c0bc11`

Part of both sets ran once, unchanged, with seed 705946, three runs at a time on four cores each. The whole test suite shared the machine
for the first 19 minutes. 30 of 32 runs passed, and 2,260,192 calls were checked. **None gave a wrong answer or lost an acknowledged
append**, and none had the verdict OUTAGE. The earlier release was `a69ddc4f`.

| Run | Verdict | Calls | Cores busy | Diagnosis |
|---|---|--:|--:|---|
| U2x3 | VIOLATION | 256,352 | 99% | H10, in a node that ran the earlier release. K1: 76 late answers |
| A4x3 | SLOW | 127,235 | 94% | K1: 1,163 late or missing answers, beside three benchmarks |

Of the further set these passed: U1x3, M1x1, M2x3, M3x3, O1x3, O2x5, O3x3, O4x3, O5x3, O6x3, A3x3, G1x3, G2x3, G3x3.
Of the standard set, all with three voters: X1, X3, XR, F1, F2, F5, F6, F7, D1, D2, D9, D10, D11, C3, A1, A2.

- **U2x3 (P49).** An emptied voter that still ran `a69ddc4f` exited with 1 as it started: "the warm-up request was not found invalid".
  That is H10, which `143d7558` fixed. It was started again, and the rest of the schedule ran. No node of the new release stopped by itself.
- **U2x3 (P41).** 55 of the late answers came from the new release and 21 from the earlier one. Each call went to a process that was 12 to
  43 s old. Against a deadline of 2 s they took up to 4.4 s.
- **A4x3 (P41).** The three `limit-` scripts of `lab/known-bugs` pin themselves to the machine's last four cores, which this run had. By the
  suite's log they ran during the first two restarts of all voters. Those took 64 and 61 s to become healthy, and commits paused for up
  to 25 and 50 s. Leaders changed with no fault, and one blamed its disk ("a read from its disk has not returned"). The two restarts after
  the scripts had ended took under 7 s, with no late answer. Each late call went to a process that was at most 61 s old, and took up to
  5.2 s, or the recorder gave up at 5 s. All four archives were restored, and lacked at most 2.2 s. No run was made without the scripts.

There was no time for X2, X4, X5, XF, XV, R, RD, RL, RM, C1, C2, S1 to S3, T1, F3, F4, F8 to F15 and D3 to D8, for H1, H2, I1, K1, Y1 and
Y2, or for any run with five voters but O2. So S3 and F11x5, which failed on `66874052`, have not been tried here since `acc3e080` changed
the copying of the log.
