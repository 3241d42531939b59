# The last check of the promises

The [independent fault check](../lab/blackbox/README.md) finished 26 runs of 2,973,536 calls, and one of ten minutes at
120,000 appends a second. **No acknowledged append was lost. It found one wrong answer,** a follow-up that came 19 ms
early at entry format 5, which is fixed. Four more runs failed by mistakes of the check. The ten minutes passed, and so
did all eight runs on the last build. One thing is open: balances by prefix are answered late after a restart at that
rate.

## Ten minutes at the full rate

[The driver](paths/check-at-the-end) ran the benchmark's on-sale and the fault check's load together, on three voters of
one machine with 32 cores. The build was `38f67bb6d`, and the seed 63120. It ran once, and passed.

The on-sale had 400 servers, 404 subscribers and five crowds of 50,000. It began on an empty log, warmed up for 40 s,
and then ran for 610 s, with the cores 71% busy on average. The nodes had the benchmark's settings. "Rebooted" means
killed, with its seal removed.

| Fault | Commits a second, until the next | Longest gap, s | Bystanders' p99, ms | All serve again, s after its end |
|---|--:|--:|--:|--:|
| None, and a crowd | 121,049 | 0.01 | 13 | |
| The leader is killed for 3 s | 120,602 | 0.04 | 18 | 5.7 |
| A follower is rebooted for 3 s, in a crowd | 121,033 | 0.07 | 35 | 7.9 |
| The leader is frozen for 4 s, in a crowd | 121,099 | 0.65 | 408 | 1.0 |
| The leader is rebooted for 3 s | 120,689 | 0.05 | 30 | 5.7 |
| A follower is frozen for 5 s | 120,665 | 0.02 | 26 | 1.3 |
| A follower is killed for 10 s | 120,580 | 0.03 | 37 | 6.3 |
| The leader is killed for 3 s, in a crowd | 120,918 | 0.03 | 59 | 8.6 |
| The leader is stopped for 1 s | 120,601 | 0.03 | 36 | 5.7 |
| The leader is frozen for 1.5 s | 120,624 | 0.64 | 362 | 0.4 |
| The leader is rebooted for 3 s, in a crowd | 120,835 | 0.13 | 31 | 6.6 |
| After the 610 s, all three are rebooted | 34,432, for 18 s | 6.3 | infinite | 7.2 |

Every call of the 610 s was answered. After the last fault the driver left 485,568 calls unsent, since five seconds'
worth were waiting. It stopped 10 s after the voters served again, so the run does not show how soon that backlog
drains.

- **The audit** found each of 78,137,580 acknowledged appends at its positions on all three voters, after that reboot.
  The log had 130,789,022 events, 220,288 of them the other load's, and nothing else. The three rules held at every
  prefix, and each crowd's code had 10,000 uses. All 3,809,217 refusals were true, every subscriber saw exactly its
  events, and no order committed before a position that had been acknowledged when it began.
- **The fault check** judged 334,842 calls, with 12,262 committed picks and 1,165 "none fits". It had no complaint, and
  no append was late. No node logged a warning.
- **Balances by prefix were late after restarts.** Of 5,525 such calls, 59 over HTTP took over 3 s or got nothing in 5
  s, although their timeout was 2 s. All came within 17 s of their node's start. After the last reboot none of 89 was
  answered in the remaining 10 s. The median was otherwise 43 ms. The cause was not traced, and no check limits the time
  of a read.

The audit took two minutes, where one of a third the size has taken [over eight](check-at-the-peak.md), on fewer cores.
Its pass in order fetches one page at a time, and does all its work on one thread. The driver here fetches six pieces
ahead, folds the rules on another thread, and has 28 GiB of heap in place of 12. Those three were not timed apart, and
`bench` has none of them. The voters' folders came to 53 GB.

There were two rehearsals on three cores, at 2,400 a second. In the first (`f2594d53a`, 63110) one stray event was
appended by hand, and the audit failed on each voter for just that event. The second (`1208ba6f9`, 63111) passed the
audit, but was SLOW: 187 appends were late, on cores that were 100% busy. One try before them did not compile.

## What changed in the check

- [The list](../lab/blackbox/PROMISES.md) has fourteen more promises, P228 to P241.
- Every run has picks from four pools, two of which keep changing, and rivals who name their seats. A quarter of the
  picks have a follow-up. Every restore at a run's end is killed once.
- V1 slows a link by 200 ms a round trip, each sync by 200 ms, or stops a process for 150 ms in every 200.
- Twenty wrong answers for those checks were forged into the record of V1x3. Each was caught.
- Over HTTP a newest match must now have its cursor. The forgery for that was written, but not run.

## The runs

The first table's runs had three cores and only the quick compiler, but U1, which had six. Other tests ran beside them.

| Schedule | What it does | Build | Seed | Calls | Verdict |
|---|---|---|---|--:|---|
| U1x3 | From `e82adefd`, back, and forward to format 6; no picks yet | `f2594d53a` | 63101 | 209,116 | ok |
| V1x3 | Slow voters | `f2594d53a` | 63102 | 87,452 | ok |
| X1x3 | Power loss everywhere | `f2594d53a` | 63103 | 85,421 | ok |
| F6x3 | Old disks | `f2594d53a` | 63103 | 34,807 | ok |
| X3x3 | Full disks | `f2594d53a` | 63104 | 70,092 | ok |
| O1x3 | Old disks with their seals | `f2594d53a` | 63104 | 95,558 | ok |
| C2x3 | Damage, copies and power loss | `f2594d53a` | 63104 | 284,712 | **failed** (2) |
| X5x3 | A failed sync of 25 kinds of file, while refilling | `f2594d53a` | 63104 | 55,598 | ok |
| A3x3 | A cluster behind its archive | `f2594d53a` | 63104 | 100,672 | ok |
| E5x3 | The checkout through an upgrade | `f2594d53a` | 63105 | 55,018 | **failed** (1) |
| U2x3 | Bad days on mixed releases, and on to format 6 | `f2594d53a` | 63105 | 211,184 | ok |
| E4x3 | A promotion | `f2594d53a` | 63105 | 64,299 | ok |
| N1x3 | Vouches, with a backup | `f2594d53a` | 63105 | 140,284 | **failed** (3) |
| E5x3 | The same, after the fix | `1208ba6f9` | 63105 | 48,462 | ok |
| M2x3 | Accepted losses | `1208ba6f9` | 63105 | 100,078 | **failed** (4) |
| M3x3 | Kills as a history begins | `1208ba6f9` | 63106 | 111,287 | ok |
| O5x3 | A foreign log | `1208ba6f9` | 63106 | 74,305 | ok |
| A4x3 | What the archive lacks | `1208ba6f9` | 63106 | 163,694 | **failed** (5) |
| X4x3 | Failed syncs of a running voter | `1208ba6f9` | 63107 | | Out of time after 365 s (6) |

The last runs had five cores each, and the build `87966bc6e`, which is one fix in voting after the ten minutes.

| Schedule | What it does | Seed | Calls | Verdict |
|---|---|---|--:|---|
| U1x3 | From `e82adefd`, back, and forward to format 6, with picks | 63211 | 193,239 | ok |
| E5x3 | The checkout through an upgrade | 63212 | 61,832 | ok |
| V1x3 | Slow voters | 63212 | 95,210 | ok |
| XRx3 | Random faults, with 30 power cuts | 63212 | 147,240 | ok |
| X4x3 | A failed sync of 21 kinds of file, while running | 63212 | 71,290 | ok |
| A4x3 | What the archive lacks: 2.4 s at most | 63211 | 151,166 | ok |
| M2x3 | Accepted losses | 63211 | 112,564 | ok |
| N1x3 | Vouches, with a backup | 63213 | 148,956 | ok |

Queues were also stopped in the first seconds of a run, for lack of time or to take a newer build: U2x3 (63101), M3x3
(63104), M2x3 (63105), O4x3 (63106), U1x3 (63201), V1x5 (63202), C2x3 (63211) and Rx5 (63212). Those have no verdict.

In V1 a slow voter was named after 2.4 to 3.7 s, and a slow leader had lost the lead after 2.5 to 3.7 s, in all twelve
and six cases. No healthy leader lost its office.

## The runs that failed

1. **A wrong answer: two follow-ups of 1,000 ms were seen 6 and 19 ms early,** at entry format 5, under a leader of the
   new build. Its commit loop had stalled in a round, and appends that were sent later got that round's timestamp, up to
   236 ms before they were sent. `e82adefd` has the same code. It was
   [fixed](bugs/stalled-round-keeps-its-timestamp.md), up to 2 ms, and the check was not changed. One pass of the same
   seed shows little, since a seed does not repeat a stall.
2. **C2 lacked a step.** All voters lost power while one refilled, and the cluster waited for a vouch, as
   [the guarantees](../docs/guarantees.md#where-the-cluster-waits) say. Other schedules give one there, and C2 did not.
   After a vouch by hand its record showed no lost append and no wrong answer. The complaints were the wait (`P18`), the
   calls left open in it (`P22`), and that vouch's history (`P58`). C2 now vouches as the others do, and **has not run
   since.**
3. **`P72` was wrong once picks had follow-ups.** Those that were pending in a backup fire in the restored cluster. It
   may now add those, once and unchanged, and nothing else. The same record then passed, and five forgeries were caught.
4. **`P160` was wrong.** It took every alarm for a false one, but a tail beyond the fork of an accepted loss
   [must raise one](../docs/recovery.md). Only such a copy is now excused. One of the two alarms spoke of "rule changes
   or closed keys", while `kestrel salvage` printed no record at all from its copy.
5. **A4 made the mistake of 3.** It took the restored cluster's head for the archive's end, after follow-ups had fired,
   so that seemed to split an append. The archive lacked 1.5 s at most. A4 now takes the last event from before the
   restore.
6. X4 waited 40 s in vain for each file under a folder with a random name. No node had outlived a failed sync by then.
   It now matches any such name, but its later run met no such folder, so failed syncs in `index.archiving` are untried.

A second reader went through the changes of 2 to 6, and found each as strict as before.

## Each promise

"Held" means as far as the list's column "Check" says, and only under the schedules above.

| Verdict | Promises |
|---|---|
| Held in every run, the ten minutes included | P1 to P17, P20, P23, P25 to P39, P42, P43, P49, P100, P103, P104, P167, P197, P198, P200, P211 to P216, P228 to P237 |
| Held, apart from the check's own mistakes above | P18, P22, P58, P72, P73, P160 |
| Held in every schedule; `verify` did not follow the ten minutes | P61, P162 |
| Held in the ten minutes, for the rate on a new log and for the answers | P21 in part, P46, P166, P222, P223 |
| Held in the ten minutes, V1, X3, E4 and E5 | P40 |
| Held in every run but the second rehearsal | P41 |
| **Broken** in the first E5, and then fixed | P196 |
| Held in E4 and E5 | P178 to P190, P193, P194, P202, P204 |
| Held in U1, U2 and E5 | P79, P112, P163, P238 |
| Held in V1 | P227 |
| Held with power loss, full disks and failed syncs | P50 to P52 |
| Held with old, empty and foreign disks, vouches and accepted losses | P54, P55, P59, P105 to P107, P109 to P111, P117, P123, P125, P148 to P151, P153, P164, P199 |
| Held with damage, copies, replicas and the archive | P60, P63, P64, P68, P70, P71, P239, P240 |
| Not checked | All others, among them P19, P24 and P241 |

## Not covered

- The full rate on a long log, on five voters, on separate machines, with partitions or real power loss, or with the
  rules set in the store. Picks ran beside that rate at about 20 a second, from pools of under 100 tags.
- Five voters in any schedule, the rush and the crowds of the B schedules, spares, changes of members, and steps of the
  clocks.
- TLS and tokens, hostile clients, imports, views, and the Python and TypeScript clients.
- M1, O3x1 and O6, which need a build of `2f8ca06c`. Nor did the X, F, O, C and A schedules run that the tables lack.
- A disputed index, and where the clients of a slow voter go.
- The first free run among rival picks, which the promise leaves open.
- Any change after `87966bc6e`, of which there is one in the copying of segments.
- Erasure, which is not built.
