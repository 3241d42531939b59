# The final check, on one machine

Someone who wrote none of the code listed [the promises](../docs/guarantees.md), recorded what clients sent and got back
while nodes failed under load, and judged that record. This entry has every run. [Verification](../docs/verification.md)
says how the checks work.

**No run found a wrong answer or a lost append. Four runs broke a time limit, and in one a node outlived a failed
sync.**

- 37 of 38 finished rounds with new seeds passed, and 5 of the 6 on `775dcce4`. In the other, [a node ran on after a
  failed sync](#a-failed-sync-that-did-not-stop-the-node).
- With two clusters of five voters on 8 cores, one of the two [did not heal in time](#two-clusters-of-five-voters), on
  each of three builds. After a change in `775dcce4`, the pair passed on three machines of three.
- At 120,000 appends a second, [the scrubber was too slow](#the-full-rate) on `84173cb4`. After a change to it, the seed
  passed in one run.

## The builds

Fixes landed during the check, and it moved to each.

| Build | What is new in it |
|---|---|
| `1dd2fbbf` | The first build that was checked |
| `335229cc` | BoringSSL between nodes. Other compiler settings on few cores, and a larger young generation for the run's own process. |
| `84173cb4` | A voter keeps its promise to catch up when it restarts itself after a copy. The saved filter of tags is gone. |
| `eac213b6` | That promise is not kept by a voter with a seal, which could have lost a commit. A model found that, and none of these runs did. |
| `9503fa16` | The scrubber rests less after a rush. A voter lets only a few read replicas copy at once. |
| `9503fa16+` | That build with twice as many event loops for HTTP, before the change had landed |
| `775dcce4` | The last build that was checked. It has that change, a small batch may overfill the window, and a second repair of a segment is reported. |

## The promises

The counts are of all 65 judged rounds on 8 cores, without the control. They had 22,526,312 answers of Committed, and
1,946 faults of 39 kinds hit.

| Promise | Checks | Broken | Also checked by |
|---|--:|---|---|
| The model: no gaps, whole appends, groups in order | 115,468,753 | | The import probe |
| 1 Durable | 23,907,120 | | |
| 2 Conditions, limits and rules hold, so a seat is sold once | 33,834,180 | | The script for rules, and the crowd probe |
| 3 No false Conflict or Declined | 22,457,204 | | The script for `decide` |
| 4 A key applies once, and Declined is final | 128,324,006 | | The same two scripts |
| 5 One order | 91,655,401 | | |
| 6 Reads say how far they reach | 62,539,027 | | |
| 7 Refused, not guessed, and in time | 89,684,601 | | |
| 8 A returning node catches up first | 16,446,603 | | The voter that was given up, and the restore drill |
| 9 Healing is automatic | 2,528 | **In 3 rounds,** and once at the full rate | The archive probe |
| 10 Faults cost only time | 3,072 | **In 1 round** | |
| 11 Nobody starves | 34,539,811 | **In 2 of those 3 rounds** | The crowd probe |
| 12 A healthy majority serves | 318 | | The leader's index, and a restart beside a dead voter |
| 13 No client can stop a node | | | The hostile probe, and the hostile readers |
| 14 An upgrade loses and stops nothing | | | Not checked on one machine |
| The archive is the log, and restores | 93 | | The archive probe |

Views, the other clients, upgrades and real power loss belong to the check on separate machines. Nothing here comes near
30 billion events.

## New seeds

Each round had 8 cores to itself, and edition `v3`. "Faults" counts those that hit. A letter stands for a list:

- **A,** for a leader that dies during a copy:
  `wiped_disk,leader_lost_during_catch_up,kill,copy_source_dies,restart_beside_the_dead`
- **B,** for the seal:
  `leader_lost_during_catch_up,amnesia,rolled_back_disk,reboot,expired_seal,cold_start_with_laggards,wiped_disk`
- **C,** for damage, compression and the archive:
  `copy_source_dies,copy_source_damaged,power_loss_while_compressing,damage_everywhere,flipped_bit,faulty_bucket,power_loss_after_a_commit`
- **D,** for replicas that copy:
  `wiped_disk,rolled_back_disk,kill,copy_source_dies,copy_source_damaged,leader_lost_during_catch_up`

| Build | Seed | Options | Faults | Committed | Verdict |
|---|--:|---|--:|--:|---|
| `1dd2fbbf` | 197292399 | `--rate 5000` | 22 | 663,970 | Passed |
| `1dd2fbbf` | 381551883 | `--nodes 5` | 31 | 120,134 | Passed |
| `1dd2fbbf` | 956281046 | `--replicas 1 --rate 3000` | 50 | 368,236 | Passed |
| `1dd2fbbf` | 231698797 | `--secure --rate 2000` | 31 | 218,364 | Passed |
| `335229cc` | 362451300 | `--secure --rate 4000` | 32 | 797,010 | Passed |
| `84173cb4` | 142246714 | `--faults A` | 57 | 170,791 | Passed |
| `84173cb4` | 981298646 | `--nodes 5` | 39 | 140,296 | Passed |
| `84173cb4` | 651900102 | `--faults leader_lost_during_catch_up` | 44 | 169,132 | Passed |
| `84173cb4` | 312549741 | `--replicas 1 --secure` | 42 | 194,046 | Passed |
| `84173cb4` | 1072492828 | `--faults B` | 48 | 135,073 | Passed |
| `84173cb4` | 330844301 | `--nodes 5 --faults A` | 28 | 113,738 | Passed |
| `84173cb4` | 960678079 | `--secure --replicas 2 --rate 2000` | 31 | 193,845 | Passed |
| `84173cb4` | 21762346 | `--nodes 5 --replicas 2` | 38 | 120,666 | Passed |
| `84173cb4` | 740168204 | `--rate 5000` | 25 | 1,149,862 | Passed |
| `eac213b6` | 427105743 | `--faults A` | 39 | 152,070 | Passed |
| `eac213b6` | 906093328 | `--nodes 5` | 29 | 143,211 | Passed |
| `eac213b6` | 779868381 | `--faults B` | 49 | 137,066 | Passed |
| `eac213b6` | 197116115 | `--faults A --rate 3000` | 39 | 303,702 | Passed |
| `eac213b6` | 492103376 | `--nodes 5 --faults A` | 29 | 148,916 | Passed |
| `eac213b6` | 495857970 | `--secure --rate 3000` | 34 | 275,214 | Passed |
| `eac213b6` | 989022668 | `--nodes 5 --secure --rate 2000` | 26 | 223,157 | Passed |
| `eac213b6` | 912395573 | `--rate 5000` | 23 | 1,053,814 | Passed |
| `eac213b6` | 480259160 | `--secure --replicas 2 --rate 2000` | 32 | 257,606 | Passed |
| `eac213b6` | 15130265 | `--faults leader_lost_during_catch_up` | 52 | 172,994 | Passed |
| `9503fa16` | 386930472 | `--replicas 4 --faults D` | 22 | 134,493 | Passed |
| `9503fa16` | 573521155 | `--nodes 5 --faults C` | 25 | 188,931 | Passed |
| `9503fa16` | 168249282 | `--rate 5000` | 29 | 1,140,306 | Passed |
| `9503fa16` | 919876578 | `--nodes 5 --secure --rate 2000` | 24 | 193,067 | Passed |
| `9503fa16` | 507361889 | `--rate 10000` | 18 | 2,500,479 | Passed |
| `9503fa16` | 937143521 | `--faults B` | 53 | 143,684 | Passed |
| `9503fa16+` | 241740527 | `--secure --replicas 1` | 41 | 171,832 | Passed |
| `9503fa16+` | 42572772 | `--nodes 5` | 35 | 155,587 | Passed |
| `775dcce4` | 763406940 | `--rate 1000` | 61 | 173,751 | Passed |
| `775dcce4` | 97653407 | `--nodes 5 --secure` | 36 | 180,814 | Passed |
| `775dcce4` | 882583184 | `--secure --replicas 2` | 48 | 174,304 | **`FAILED_SYNC_STOPS_THE_NODE`** |
| `775dcce4` | 700387264 | `--rate 3000` | 41 | 436,060 | Passed |
| `775dcce4` | 266073925 | `--nodes 5 --replicas 1 --rate 2000` | 37 | 287,993 | Passed |
| `775dcce4` | 873463527 | `--rate 5000` | 31 | 862,790 | Passed |

Two machines were lost with their files. The verdicts of their two rounds on `1dd2fbbf` had been read, and are not in
the counts: 589153841 (`--replicas 2 --secure`) and 701696115 (`--nodes 5 --secure --rate 2000`) passed. A round on
`335229cc` (`--nodes 5 --replicas 1 --secure`) was lost with its seed and verdict.

### A failed sync that did not stop the node

In seed 882583184, a voter that had been added seconds before was alone, because the other two were down. The run failed
one of its syncs, and it was still running 30 s later. No answer was wrong.

The probable cause comes from reading the code, and has not been reproduced. A new voter writes and syncs the note
`archive-seen` in its data folder (`ArchivePresence.save`). `Archiver.turn` takes every `IOException` for a failure of
the archive, and tries again. The node's log fits that: half a second after the failed sync, it said that the archive
took the log again. The note holds no events. But a disk that has failed a sync must stop its node.

## Seeds that once failed

The first four ran as they first did, two at once on 8 cores: 532271250 beside 774207037, and 314124777 beside
778909999. A seed ran once on each build, and each pair kept its machine. On `775dcce4` the second pair also ran on two
further machines, at the same time. The two that are marked as stopped were ended after three and a half minutes,
unjudged, because their build had been taken for its successor. A seed fixes choices and not timing, so the faults
differ between its runs. Edition `v3` has also changed since 251366668 and 1044738700 failed, and those two were not run
on `775dcce4`.

| Build | Seed | Options | Faults | Committed | Verdict |
|---|--:|---|--:|--:|---|
| `84173cb4` | 532271250 | `--edition v1 --secure --rate 2000` | 9 | 92,375 | Passed |
| `eac213b6` | 532271250 | `--edition v1 --secure --rate 2000` | 9 | 94,999 | Passed |
| `9503fa16` | 532271250 | `--edition v1 --secure --rate 2000` | 14 | 97,537 | Passed |
| `775dcce4` | 532271250 | `--edition v1 --secure --rate 2000` | 20 | 111,089 | Passed |
| `84173cb4` | 774207037 | `--edition v1 --nodes 5 --secure --replicas 2` | 20 | 59,114 | Passed |
| `eac213b6` | 774207037 | `--edition v1 --nodes 5 --secure --replicas 2` | 18 | 62,462 | Passed |
| `9503fa16` | 774207037 | `--edition v1 --nodes 5 --secure --replicas 2` | 26 | 71,568 | Passed |
| `775dcce4` | 774207037 | `--edition v1 --nodes 5 --secure --replicas 2` | 31 | 75,999 | Passed |
| `84173cb4` | 314124777 | `--edition v1 --nodes 5 --rate 1500` | 6 | 38,262 | **`HEALS_BY_ITSELF`, `EVERY_CALL_SETTLES`** |
| `eac213b6` | 314124777 | `--edition v1 --nodes 5 --rate 1500` | 9 | 45,046 | Passed |
| `9503fa16` | 314124777 | `--edition v1 --nodes 5 --rate 1500` | 9 | 48,393 | Passed |
| `775dcce4` | 314124777 | `--edition v1 --nodes 5 --rate 1500` | 22 | 71,478 | Passed |
| `775dcce4` | 314124777 | `--edition v1 --nodes 5 --rate 1500` | 24 | 94,613 | Passed |
| `775dcce4` | 314124777 | `--edition v1 --nodes 5 --rate 1500` | 21 | 60,421 | Passed |
| `81ed29e5` | 314124777 | `--edition v1 --nodes 5 --rate 1500` | 8 | 57,145 | Passed (control) |
| `84173cb4` | 778909999 | `--edition v1 --nodes 5 --replicas 2 --rate 1500` | 16 | 63,540 | Passed |
| `eac213b6` | 778909999 | `--edition v1 --nodes 5 --replicas 2 --rate 1500` | 11 | 55,878 | **`HEALS_BY_ITSELF`** |
| `9503fa16` | 778909999 | `--edition v1 --nodes 5 --replicas 2 --rate 1500` | 14 | 45,660 | **`HEALS_BY_ITSELF`, `EVERY_CALL_SETTLES`** |
| `775dcce4` | 778909999 | `--edition v1 --nodes 5 --replicas 2 --rate 1500` | 34 | 78,510 | Passed |
| `775dcce4` | 778909999 | `--edition v1 --nodes 5 --replicas 2 --rate 1500` | 24 | 89,297 | Passed |
| `775dcce4` | 778909999 | `--edition v1 --nodes 5 --replicas 2 --rate 1500` | 29 | 74,748 | Passed |
| `81ed29e5` | 778909999 | `--edition v1 --nodes 5 --replicas 2 --rate 1500` | 16 | 64,690 | Passed (control) |
| `84173cb4` | 965919537 | `--edition v2 --secure --rate 10000` |  |  | Stopped |
| `eac213b6` | 965919537 | `--edition v2 --secure --rate 10000` | 22 | 2,257,243 | Passed |
| `9503fa16` | 965919537 | `--edition v2 --secure --rate 10000` | 29 | 1,984,503 | Passed |
| `775dcce4` | 965919537 | `--edition v2 --secure --rate 10000` | 20 | 2,090,267 | Passed |
| `84173cb4` | 251366668 | `--replicas 2 --secure` |  |  | Stopped |
| `eac213b6` | 251366668 | `--replicas 2 --secure` | 31 | 159,032 | Passed |
| `9503fa16` | 251366668 | `--replicas 2 --secure` | 47 | 160,133 | Passed |
| `eac213b6` | 1044738700 | `--nodes 5 --secure` | 30 | 133,379 | Passed |
| `9503fa16` | 1044738700 | `--nodes 5 --secure` | 30 | 143,762 | Passed |

965919537 still failed on other machines until HTTP got more event loops, so its passes here before that prove little.
[Late answers](late-answers.md) has those runs.

### Two clusters of five voters

In each of the three failures every node was ready and level with the leader. But the run also demands one commit
through each node within 120 s, and one follower never gave it. The load average was 80 to 105. When healing fails, the
run gives open calls only 5 s to end, so `EVERY_CALL_SETTLES` follows from it.

A quarter of the record was read for the first two failures, over the time in which all nodes were ready:

| Build and seed | The follower | Its gRPC attempts that committed | Those of other followers | Its plain appends that committed | Time for each |
|---|---|--:|--:|--:|--:|
| `84173cb4`, 314124777 | n5 | 0.8% | 0.7 to 0.9% | 7 of 408 | 1.0 s |
| `eac213b6`, 778909999 | n2 | 3.0% | 2.9 to 3.3% | 26 of 638 | 0.7 s |

Nearly all the rest were Refused as overloaded. So that follower was no worse than the others, and nothing was stuck.
The run sends one plain append at a time over gRPC, to each node in turn. At those odds it needs about the 120 s, or
more, to get through all of them. This is the overload of [starved cores](starved-cores.md#the-pair-fails-again) again.

As a control, the pair ran on `81ed29e5` on the same machine, and both passed. That is one run against three, but it
suggests that the store had got worse at this.

`775dcce4` lets a small batch overfill the window. With it, both seeds passed on the machine where they had failed, and
on two others. That is one run on each, too few to call it cured. The test is unchanged.

## The full rate

`torture --rate 120000 --minutes 2 --seed 260882250` ran on 32 cores, with three voters. Both verdicts were read, and
the nodes' logs of the first run.

| Build | Faults | Committed | Errands started | Verdict |
|---|--:|--:|--:|---|
| `84173cb4` | 15 | 15,434,782 | 74% | **`DAMAGE_IS_REPAIRED`** |
| `9503fa16` | 20 | 16,584,973 | 79% | Passed |

After the load, the run flips a bit on each voter, reads nothing, and allows 90 s. The repairs took 16, 89 and 101 s. By
the last, the run had begun to read, so the scrubber may not even have found that one. The log was 4.3 GB before
compression, and the scrubber worked for a tenth of the time. A pass also covers only the log that was there when it
began. That voter had restarted at position 8.8 million, and the flip was at 11.3 million. The damage was never served.

`9503fa16` lets a hurried scrubber work for a third of the time. All three flips were then repaired within 72 s. That is
one run, with the flips elsewhere and a thin margin. Neither run exercised `NO_COMMIT_WITHOUT_MAJORITY`. The full rate
was not run on `775dcce4`.

## Scripts and probes

These are one-off scripts against real processes, and are not kept in the repository. The first group had shown earlier
defects. The probes were written for this check, from the documents. No bug was planted to show that the probes can
fail.

| Script | What it demands | Passed on |
|---|---|---|
| Rules | 79 checks of rules and closed keys, across restarts, rebuilds, wipes and a restore | `335229cc`, `84173cb4` twice, `eac213b6`, `9503fa16`, `9503fa16+`, `775dcce4` |
| The voter that was given up | It never serves its own history, also with a later term | `335229cc` (without the later term), `84173cb4` twice, `eac213b6`, `9503fa16`, `775dcce4` (only with it) |
| A restart beside a dead voter | Service returns unaided | `84173cb4` twice, `eac213b6`, `9503fa16`, `775dcce4` |
| The restore drill | A restore on retired machines does not stop production | `335229cc`, `84173cb4`, `eac213b6`, `9503fa16` |
| The leader's index | A flipped bit pauses commits for at most 1.5 s. The longest pause was 0.2 s. | `84173cb4`, `eac213b6`, `9503fa16` |
| Hostile readers | A node outlives three kinds of legal read | `84173cb4`, `eac213b6`, `9503fa16`, `9503fa16+`, `775dcce4` |
| `decide` | A delayed group, reused keys, an unpaid hold and a swap at the limit get the right outcomes | `335229cc`, `84173cb4`, `eac213b6`, `9503fa16`, `775dcce4` |
| Import probe | See below | `1dd2fbbf`, `84173cb4`, `eac213b6`, `9503fa16` |
| Archive probe, with plain and with compressed segments | See below | `1dd2fbbf` (plain only), `84173cb4`, `eac213b6`, `9503fa16`, `775dcce4` (compressed only) |
| Hostile probe | See below | `1dd2fbbf`, `84173cb4`, `eac213b6`, `9503fa16`, `9503fa16+`, `775dcce4` |
| Crowd probe | See below | `1dd2fbbf`, `9503fa16`, `9503fa16+`, `775dcce4` |

**Import.** 1.5 million events had keys, binary data, ids and metadata. On two voters the import was killed five to
seven times and resumed, and no node started on a half-imported folder. `init` took all three folders as equal. `read
--export` equalled the source field by field, imported keys were duplicates, and conditions and counts saw imported
tags.

**The archive.** Under load, the same segment on all three voters got a flipped bit, got 300 kB of zeros, or was
deleted. Each was repaired from the archive within 8 s, or 12 s if the voters were down. With the archive damaged too,
the entries were refused until it was put right. No read was wrong. When the archive's folder vanished, commits went on,
status warned, and nothing was written to an empty folder in its place, also after restarts. Once it was back it caught
up, and with every disk wiped it restored every acknowledged append.

**Hostile clients.** A leader with 512 MiB of heap met twelve attacks of 10 s each: noise, half-sent requests, endless
bodies and chunks, deep JSON, unread reads and subscriptions over both protocols, costly counts, and HTTP/2 floods of
resets, continuations and pings. No node stopped, and there was no election. Other clients' commits paused for at most
0.13 s, and their worst p99 was 61 ms. The probe used neither TLS nor tokens.

**A crowd.** 3,000 buyers arrived within 3 s for 1,000 units. All got a final answer, exactly 1,000 won, and there was
no election. Under a rule, 999 or 1,000 of the winners were among the first 1,000 to arrive, and the slowest answer took
0.12 s. When buyers read and then appended over HTTP, trying again after each Conflict, the slowest waited 4 to 11 s,
and only 745, 398, 626 and 430 of the winners were among the first 1,000. Chance would give 333. **So "in about the
order of arrival" holds only loosely for such buyers.** Bystanders' p99 rose in each run, on `775dcce4` from 1.5 to 6.9
ms, so promise 11 is still not met in full.

The scripts for costly queries, hot tags and idle subscriptions have no verdict. They ran on `335229cc` and `9503fa16`.
On the former, eight workers on one counter won 316 to 318 times each. Twenty costly reads a second took other
decisions' p99 from 8 to 23 ms, and themselves waited 3 s.

**What went wrong with the scripts.** The script for `decide` needed one constructor call brought up to date. Its first
run, on `335229cc`, failed before it had sent anything, because our wrapper ran `init` through a relay that was not up
yet. The wrapper now uses HTTP. After its first run the archive probe gained a check that segments really are
compressed. The first compressed run, on `1dd2fbbf`, had passed its first eleven checks when it was last seen, and was
lost with its machine. One restore drill on `84173cb4` was stopped along with the two rounds above. The old script for
two consensus wedges was not run, since it is written against the internals of the tests of an earlier build.
`MembershipTest` and `FitnessToLeadTest` have those cases.
