# Fault runs

Every counted run of the independent check, newest first. [The guide](../lab/harness/FAULT-RUN.md) says how the checks work, and
[the final check](final-check.md) has the runs that followed these.

## Seed 965919537 with every slow append traced

Every run of `--edition v2 --secure --rate 10000 --seed 965919537` during [that work](late-answers.md#whose-time-it-was), each alone on 8 cores and with the scratch trace built in. Machine A is much the fastest, and never had an answer 1.5 s late.
A number in bold is the count of late answers in the verdict. No other check failed. The seconds say how far past its deadline the worst HTTP answer came, by the node's time alone and outside the freeze; 3 s are allowed.

| Build | A | B | C |
|---|---|---|---|
| `44179290` | passed | **526**; 4.3 s | passed; 1.3 s |
| The same, on B and C under a profiler | passed | **51**; 3.7 s | **95**; 4.9 s |
| The run subtracts its own time | passed | **3**; 3.4 s | **1**, which had been 72; 4.2 s |
| That, and twice as many HTTP loops | passed | passed; under 1.5 s | passed; 2.1 s |
| The same again | no verdict: the machine was lost | passed; 1.4 s | passed; 0.9 s |
| The same again | | | passed; under 1.5 s |

In the first run on B the trace counts 539 late answers, 13 more than the verdict. Machine C was faster in its last run, which skipped 3% of its errands and not 7 to 15%.
In the runs with more loops that have a verdict, no answer outside the freeze was late even with the run's own time counted.
The replacement of a voter took 21 to 53 s on B and C with more loops, and 30 to 40 s without.

Only the extra loops were kept. With them on `9503fa16`, no trace and the test as it always was, the seed then passed four runs of four, on B, C and two other machines.

With both changes `PlantedBugTest` caught all 11 bugs, and `ShortTortureTest` passed. Scratch runs over TLS also broke `ANSWERED_IN_TIME` as they should: with the planted late HTTP answer, and with a client that completes some futures 3.1 s past their deadline.
So did one with a node that holds a quarter of its handshakes for 5.5 s. A first try that held them all could not found its cluster.

## `5cb5d9a0` and `7ad76052`: with the archive, compression, views and the other clients

All seeds are of edition `v3`, which has changed between and since these builds, so a seed replays only on its own.

### One machine

Each round had 8 cores to itself.

| Build | Seed | Options | Committed | Verdict |
|---|--:|---|--:|---|
| `5cb5d9a0` | 657410378 | | 169,417 | Passed |
| `5cb5d9a0` | 894114169 | `--nodes 5` | 148,615 | Passed |
| `5cb5d9a0` | 251366668 | `--replicas 2 --secure` | 154,848 | **`NO_CRASHES`**, and in consequence `OLD_HISTORY_IS_FENCED` |
| `5cb5d9a0` | 739940225 | `--nodes 5 --secure --rate 2000` | 250,076 | Passed |
| `5cb5d9a0` | 941418460 | `--rate 3000` | 295,545 | Passed |
| `5cb5d9a0` | 219858001 | `--replicas 2 --rate 3000` | 227,891 | Passed |
| `5cb5d9a0` | 359467564 | `--nodes 5 --replicas 1 --rate 3000` | 272,843 | Passed |
| `5cb5d9a0` | 502606247 | `--rate 5000` | 870,490 | Passed |
| `7ad76052` | 133501464 | | 184,188 | Passed |
| `7ad76052` | 450146193 | `--nodes 5` | 145,459 | Passed |
| `7ad76052` | 67326134 | `--replicas 2 --secure` | 177,270 | Passed |
| `7ad76052` | 1044738700 | `--nodes 5 --secure` | 154,841 | **Hung** at first, and passed when run again |
| `7ad76052` | 917938870 | `--replicas 2 --rate 1500` | 206,079 | Passed |
| `7ad76052` | 194503201 | `--secure --rate 2000` | 256,917 | Passed |
| `7ad76052` | 663124902 | `--rate 3000` | 294,434 | Passed |
| `7ad76052` | 1018283123 | `--rate 5000` | 1,218,278 | Passed |

**1044738700 hung in the run's own process,** before its first fault, with every node ready. All eight carriers of its virtual threads were pinned in loading classes. It has been [fixed since](#a-hang-in-loading-classes).

**739940225 passed by a second.** The load average was 66, and the store committed about 500 appends a second. After a wipe every node was ready within 35 s, but it took 119 s of the 120 allowed
until the run had got one append through each. The first rounds at 3,000 a second committed under 1,000 a second, and the store refused much of the rest.

### A hang in loading classes

The thread dump of seed 1044738700 shows a cycle, all of it within JDK 25.0.3:

1. A client's event loop was reading a class from a jar. It held the jar's monitor, and waited for the monitor of the JDK's list of cleaners.
2. That monitor was free, but had been passed to a virtual thread that was opening a socket. It was ready to run, and waited for a carrier.
3. All eight carriers were held by virtual threads that were loading or initialising classes, and so could not be unmounted. Each waited, directly or not, for the jar.

Our first reading, that a virtual thread held the jar's lock, was wrong. Nor is it a cycle of class initialisers: a search of our bytecode found none in the model, the protocol or the client.

The run now loads its own classes and those of its clients' libraries before it starts a virtual thread (`ClassPreloader`). More carriers would only have made the hang rarer.
That took 2.5 s on 8 cores. In a round of that seed, which passed, the flight recorder then showed virtual threads loading from jars only the S3 library, which the run calls once the load has ended.

The same could happen to an application, since the first calls of the Java client loaded 30 classes on their caller's thread. The client now loads those as its first runtime starts,
and `CallerClassesTest` holds it to that. The hang itself was not reproduced, before or after.

### Crashes in native code

In seed 251366668 a voter died of SIGSEGV, 6.7 s after it had started. It was restarting itself within its process, after an accepted loss. The run did not start it again, so the rest had no majority, and rightly waited. No answer was wrong.

The crash was in the C library, as a thread ended and gave back its cache of freed blocks. The registers suggest that a freed block of 649 to 664 bytes had had its first word set to zero. By the order in which threads ended,
it was probably the scrubber's, whose blocks of that size came from RocksDB's check of a file. That names the victim, and not who wrote. RocksDB, Zstandard, BoringSSL and Netty's transport were all loaded.

**It happened again in 2 of 8 replays of that seed.** Two replays were plain, and one of them ended in the same SIGSEGV, with a block of the same size. Six ran under the first allocator below, at 200 to 1,000 appends a second, and one of them aborted with `malloc(): unaligned fastbin chunk detected`.
Just before, that node, whose disk had been rolled back, had found a block of postings missing and had begun to rebuild its index. All three crashes came 5 to 10 s after a node's start, about when it closed its index, in rounds with TLS.

**The cause was [two builds of Zstandard in one process](native-crash.md), and `64f1919c` fixed it.** With only that change, the seed passed 7 of 7 rounds on `5cb5d9a0`. Before that, these had found nothing:

- Reading the code that closes the index, and the calls of Zstandard and of the C library.
- 42 short rounds of stops, wipes and accepted losses, under an allocator that gives each block of the chosen sizes its own page and never uses it again, so that a use after free crashes at once.
- About 100 times, closing a copy of that node's index while three threads checked and read it.
- 12 rounds, six of them of that seed, under an allocator that fills freed blocks with a pattern and reports any later write to them.

### Separate machines

These ran as [described below](#66fc8a7e-and-ebafbbfd), but with segments of 4 MiB, `--compress-after-minutes 0`, and an archive in SeaweedFS on the load's machine. Compression waits above 10,000 events a second,
so the power runs had half the usual rate. In the run of disks, under a tenth of each disk was left free instead. That makes a node compress under any load.

| Faults | Build | Voters | Rate | Seed | Committed | Verdict | Events restored |
|---|---|--:|--:|--:|--:|---|--:|
| Power | `5cb5d9a0` | 3 | 5,000 | 440606778 | 992,016 | Passed | 1,268,074 |
| Disks | `5cb5d9a0` | 5 | 10,000 | 904177899 | 1,628,438 | Passed | 1,866,271 |

After each run the archive passed `--check`, and a new cluster was restored from it. Its export and its rules were the old cluster's, byte for byte. Every key that had been acknowledged was at the positions given in its answer.
The export of the disks run was then imported into a third cluster, whose export was the same again.

### The other clients, and a view

On `5cb5d9a0`, both Python APIs and the TypeScript client ran side by side for 160 s against three voters on separate machines. They bought seats, drew numbers with `decide`, appended with deadlines from 20 ms, resent or abandoned
what was Unknown, read, and subscribed. The leader lost power, then all did. The leader was cut off, lost its replies and froze. One disk was rolled back, and one wiped.
Three instances of a view followed the log into PostgreSQL, with no unique key to hide a repeat. Seven times one was killed, three times one froze, and five times the database crashed.

A script of its own judged 114,162 calls against the log of 124,887 events, and found nothing wrong. No seat was sold twice, no limit was passed, no number was skipped, and every event had exactly one acknowledged owner. The 254 Unknowns settled.
Reads and all three subscriptions equalled the log. The view had each event once and in its tag's order, and each of 1,505 times that `await` returned true, the table had all events so far. No bug was planted to show that this script can fail.

## Seed 965919537 after the changes for cold code

Every run of `--edition v2 --secure --rate 10000 --seed 965919537` during [that work](starved-cores.md#a-restart-on-full-cores), each alone on 8 cores, beside a sampler of its threads. Machines A to D differ in speed, and
a machine's speed varied from run to run. A number is the count of late answers, which broke `ANSWERED_IN_TIME`. No other check failed in any run that has a verdict. **The failure is rarer, and it stands.**

| Build | A | B | C | D |
|---|---|---|---|---|
| `c71b6844`, on C and D under a profiler | stopped, late | stopped, late | stopped, late | stopped, late |
| With BoringSSL between peers; on B to D also other compiler flags | **1** of 4.3 million | stopped, late | stopped, late | stopped, late |
| The same, in trials of flags of two to three minutes | | stopped | stopped | stopped, late |
| More such trials | stopped | stopped, late | stopped | stopped, late |
| `accf1590` with BoringSSL and the compiler's threads | **2** of 4.0 million | **1** of 4.4 million | passed | **20,126** of 4.0 million |
| The same, with the run's new JVM flags. These are the changes that were kept. | **3,295** of 4.6 million | passed | passed | passed |
| `93ab7761` with all that, and refusals without decoding | **65** of 4.1 million | **1,452** of 5.4 million | passed | passed |

A run that was stopped to free its machine has no verdict; "late" says that its history held a late answer outside the freeze. In the last three rows the replacement of a voter took 13 to 51 s, and 2 to 17% of the errands were skipped,
against 29 and 36% before. Of the late answers that the last two rows' verdicts list, those on A in the last row came from a node over HTTP. The others were calls whose deadline the run's own client keeps.

Twelve more runs had only `--faults torn_writes_everywhere`, to compare flags under a profiler. Eight were stopped after two to four minutes, and seven of those had late answers by then.
Four could not found their cluster, because the first draft of the new handshake never ended.

## The two failed seeds again, on `c7f3abd0`

This build has the changes for [a cold restart](cold-restart.md) and for [leaders that gave way in vain](consensus-core.md#giving-way-in-vain). Each run had 8 cores to itself, and drew the faults that it had drawn before.

| Seed | Options | Verdict |
|--:|---|---|
| 290665145 | `--nodes 5 --rate 5000`, with the two faults of a copy | Passed, in one run |
| 965919537 | `--edition v2 --secure --rate 10000`, on two machines | Both healed in time, the replacement within 98 s. **Both broke `ANSWERED_IN_TIME`:** 57 of 6.0 million answers, and 18,581 of 5.5 million. No other check failed. |

In the late answers that the verdicts list, a thread of the node had waited 1.8 to 6.2 s for a core. Some were calls whose deadline the run's own client keeps, so that process was starved too.
The load is more than those machines carry: 29 and 36% of its errands were skipped. Nothing was changed for this, and the failure stands.

## Two cores

`ShortTortureTest` broke `ANSWERED_IN_TIME` in five runs of five on two cores, always with the first HTTP calls. Those of all three nodes were noted at the same moment, 5 s after they had begun, though they had
taken the log's first positions. *Wrong guess:* that loading the run's libraries beforehand would cure it. Three of those five runs had that change. Thread dumps then showed both of the run's
carrier threads busy in every sample, while a node's event loop was often idle. Up to 1,000 errands waited for those two threads, and an HTTP call waits among them several times.
Under 8 cores that queue now holds 32 for each core. The limit of 3 s and the rates are as they were. The three recorded seeds then passed, with 93 to 99% of their errands started, and so did a new one.
An independent review found the test as strict, and noted that a burst now reaches a cold node more gently while the run itself is behind.

The next run of the suite, on `c71b6844`, found a [bug in the import](bugs.md), and `PlantedBugTest` saw no promise broken by the acknowledgement before sync (seed 748410477). **That is open.**
By reading: the planted node syncs only when a segment is full, and the fault waits for a sync to meet the slow disk, so the power fails just after a segment was synced. It then waits at most a second for any
acknowledgement, which on starved cores may be that of an append in the synced segment. We tried waiting up to ten seconds for an append that was sent meanwhile, and an independent review found that as strict.
With two runs on each pair of cores, the test caught the bug 11 times in 11 with that change and 11 in 11 without. So the cause is not confirmed, and the test is as it was.

## `66fc8a7e` and `ebafbbfd`

All seeds are of edition `v2`. By mistake it gained a fault between these builds, so a seed draws other faults on each. That has since been undone: `v2` is as it was on `66fc8a7e`.

### Separate machines

Each voter had a virtual machine of 4 cores and a trained cache. `torture --connect --rate 10000` had one of 8. Power loss dropped what the kernel had not synced,
but kept the machine's memory, so the seal was removed by hand wherever a reboot was meant. Old copies were put back in place, so that only the seal's vote and entry could tell.

`--connect` cannot know when a node started, or when a majority was healthy or absent. Those times were logged, added to the history as `Started`, `HealthyMajority` and `NoMajority`,
and judged with `--recheck`. So promises 7, 8 and 12 were checked here too.

| Faults | Build | Voters | Seed | Committed | Verdict |
|---|---|--:|--:|--:|---|
| Disks | `66fc8a7e` | 3 | 729456286 | 1,658,607 | Passed |
| Disks | `66fc8a7e` | 5 | 828306000 | 1,612,942 | Passed |
| Disks, and the node restarts once more while it is cut off | `ebafbbfd` | 3 | 331270635 | 903,929 | Passed |
| Power | `66fc8a7e` | 3 | 682358706 | 1,958,107 | Passed |
| Power | `66fc8a7e` | 5 | 510350495 | 1,621,328 | Passed |
| Power | `ebafbbfd` | 5 | 510350495 | 1,913,925 | Passed |
| A rolling move from entry format 1 to 2, and power loss on all just after the last restart | `ebafbbfd` | 3 | 271904553 | 794,640 | Passed |
| The control: one rollback with no seal, under `--rollback-tolerance 0` | `ebafbbfd` | 3 | 642907136 | | Failed, as it must: `DURABLE` 49,146 times, and promises 7 and 8 too |

**Disks.** A minority is cut off and lags. Another loses power, is wiped or rolled back, with its seals or without, and is left alone with the laggards for about 15 s.
Nothing may commit until the leader is reachable again. Last, a former leader is killed and rolled back.

**Power.** The leader loses power, then a minority, then all. The leader is cut off wholly, and in each direction. Beside a dead minority, a follower is killed and the leader is stopped.
Last, all lose power, one disk never returns, one `vouch --all` ends the wait, and an empty node takes the lost one's place.

No check judges the rate. On `66fc8a7e`, five voters committed about 1,200 appends a second for 30 s after the vouch. On `ebafbbfd`, which has [the changes for that](cold-restart.md), they were back at 10,000
within 5 s. After the first power cut both builds spent about 20 s at 2,000 to 4,000.

Two runs on `d00f9e03` at 40,000 a second had broken no promise either (seed 411249031 with 3 voters, 146281232 with 5), but their rate collapsed after cold restarts. Their logs were not kept.

### One machine

Each round had 8 cores to itself.

| Build | Seed | Options | Committed | Verdict |
|---|--:|---|--:|---|
| `66fc8a7e` | 533912982 | `--replicas 2 --secure` | 128,163 | Passed. Before `6726598b` it had stopped a hot tag for good. |
| `66fc8a7e` | 202231681 | `--nodes 5` | 139,757 | Passed |
| `66fc8a7e` | 744775819 | `--nodes 5 --secure` | 132,794 | Passed |
| `66fc8a7e` | 706870490 | `--nodes 5 --replicas 2 --secure` | 124,329 | Passed |
| `66fc8a7e` | 720129272 | `--nodes 5 --replicas 2 --rate 1500` | 170,973 | Passed |
| `66fc8a7e` | 22437858 | `--replicas 2 --rate 2000` | 217,069 | Passed |
| `66fc8a7e` | 358402730 | `--rate 5000` | 984,527 | Passed |
| `66fc8a7e` | 965919537 | `--secure --rate 10000` | 2,356,915 | **`HEALS_BY_ITSELF`**, and in consequence `LOGS_ARE_IDENTICAL` and `EVERY_CALL_SETTLES` |
| `ebafbbfd` | 607927577 | | 193,448 | Passed |
| `ebafbbfd` | 977253816 | `--replicas 2` | 167,980 | Passed |
| `ebafbbfd` | 348408990 | `--secure --rate 2000` | 233,783 | Passed |
| `ebafbbfd` | 290665145 | `--nodes 5 --rate 5000` | 991,707 | **`ANSWERED_IN_TIME`** |

**965919537.** Every node lost power while a voter was being added, and later the load average was 46. For 53 s there was a new term every 2 s or so, from 5 to 34. Each leader found that appends waited and none
committed, handed over to the same voter, and gave up because the handover did not end in time. Mostly it was then elected again, so leaving the lead to others did not help. Changes of leader broke off the
addition and the newcomer's copy. That then ran at 6 MB/s, and the addition took 230 s. The run had given up on it after 120 s, and yet discarded the voter that was to leave. So when it forked another's log,
two of four were out, and the store rightly waited. No node served its log, and no answer was judged.

**290665145.** 35 s after every node had lost power, one refusal over HTTP took 3.3 s. A thread of its node waited 2.2 s of that for a core.

### Without load

On `66fc8a7e`, a script made 79 checks over HTTP, and all held: the order of judging, malformed limits, unknown fields, and that rules and closed keys outlast a kill of all nodes,
a rebuild of every index, a wipe of each node in turn, and a backup and restore. The scripts that had shown four earlier faults passed too: a restart beside a dead voter, hostile readers,
a voter that was given up, and a flipped bit in the leader's index. No machine ran systemd, so the unit was not tried.

## Builds up to `81ed29e5`

Every seed here is of edition `v1`.

**No run found a wrong answer or a lost append. But on `42792f3` 4 of 32 rounds failed, because answers came too late on a
machine short of cores. Their seeds pass on `81ed29e5`, with a thin margin; the 32 rounds have not been repeated.**

### `42792f3`

**Long runs.** 32 rounds of 4 minutes, each with a new seed and cluster, ran on machines of 8 cores, shared by nodes and clients.
16 had 5 voters and the rest 3; 11 had read replicas and 10 had TLS. The 8 that offered 5,000 or 10,000 appends a second had a machine each, and
passed. The other 24 ran two to a machine, which filled its cores, and 4 of them failed.

| | Failure | What happened |
|---|---|---|
| 11 | `ANSWERED_IN_TIME` | 31 HTTP answers were over 3 s late, while nodes' threads waited up to 5 s for a core. Seed 532271250 with `--secure --rate 2000`. |
| 12 | `EVERY_CALL_SETTLES` | Hundreds of calls were still refused as overloaded 90 s after the load. All with `--nodes 5`: seeds 774207037 (`--secure --replicas 2`), 314124777 (`--rate 1500`) and 778909999 (`--replicas 2 --rate 1500`). |
| 13 | Rejected untouched | A folder of the right cluster and node but another history had its `lock` file rewritten, and no other byte. Fixed since. |

11 and 12 are not new: on the same machine, the slowest, `c282de8` failed the first two seeds in the same ways. Whether they have got worse
is not known. On another machine `c282de8` passed that pair, and this build failed 11 again. Each of the two passed with a machine to itself,
and 778909999 passed in a pair under a profiler. These runs are not counted below.
In a profile, a fifth of the nodes' time went to counts that walk the tiny index, and an eighth to the scrubber.

Both have since been [made cheaper](costly-queries.md#a-leap-in-the-files), and the four seeds run again in pairs on 8 cores. **12 did not recur, and 11 did.**

| Build | Seed | Late answers | Also |
|---|--:|--:|---|
| `0dad8fbf` | 532271250 | 305 | |
| `0dad8fbf`, `10efb1b2` | 774207037 | 0, 0 | Both passed. |
| `10efb1b2` | 532271250 | 839 | `MAJORITY_CARRIES_ON`: for 30 s no probe committed through a follower, while the log went on growing. |
| `10efb1b2` | 314124777 | 3 | |
| `10efb1b2` | 778909999 | 1 | |

Later builds failed worse, mostly `HEALS_BY_ITSELF`: a starved leader refused nearly all that came through a follower. [The journal](starved-cores.md#every-run)
has the causes and the runs on the way. **On `81ed29e5` all four seeds passed, in their pairs.** So they did on two other machines, on a build just before it.
The store was changed, and the run's own clients were made cheaper; its limits, rates and seeds are as they were. One healing took 102 of the 120 s allowed.

**At 120,000 appends a second offered.** All three runs passed.

| Where | Voters | Seed | Load for | Faults | Acknowledged | A second, at best |
|---|--:|--:|--:|---|--:|--:|
| One machine of 32 cores, on a busy host | 3 | 447674435 | 164 s | The run's own, with `--minutes 2` | 5,962,886 | 90,000 |
| Separate machines | 3 | 431716627 | 180 s | Power: the leader; all within 3 s. Partitions: leader alone, one-way, each alone. | 13,934,039 | 120,000 |
| Separate machines | 5 | 224047468 | 180 s | Power: the leader and another; all at once. Partitions: two from three, one-way, no majority. | 11,910,385 | 120,000 |

Separate machines had 8 cores a voter, and 8 for the clients (`--connect`). Power loss dropped what the kernel had not synced,
RocksDB's writes too. Partitions dropped packets, and clients still reached every node.

The clients keep at most 50,000 purchases open, and skipped 42, 16 and 19% of their errands. With a minority cut off or dead, the rate
stayed near the full one. **A leader that has lately restarted is slow.** Five voters fell to 30,000 to 45,000 a second when one that had
restarted 45 s before took over. After every node had lost power, the rate stayed under 30,000 for over 30 s, and was 43,000 to 57,000 when the load ended, 50 s or more later.

**What was checked** in all of these: 132,013,732 attempts to append, alone or in groups, answered Committed 42,089,105 times
and Conflict 3,591,553 times; 26,209,046 reads; 104,706,499 delivered events. The harness landed 837 faults of 28 kinds,
each at least 18 times.

| Promise | Checks | Broken |
|---|--:|--:|
| The model | 159,660,423 | 0 |
| 1 Durable | 42,891,882 | 0 |
| 2 Conditional | 81,005,971 | 0 |
| 3 No false conflicts | 7,887,231 | 0 |
| 4 Once | 160,636,530 | 0 |
| 5 One order | 99,947,843 | 0 |
| 6 Reads say how far | 41,793,673 | 0 |
| 7 Refused, not guessed | 23,448,646 | 0 |
| 7 Answered in time | 132,007,784 | **31** |
| 8 Returning nodes | 6,661,598 | 0 |
| 9 Healing | 1,234 | 0 |
| 10 Faults cost time | 1,157 | 0 |
| 11 Nobody starves | 47,221,819 | **1,752** |

### Earlier builds

| Build | Rounds that passed, up to 3,000 a second | At 5,000 or 10,000 | Failures |
|---|--:|--:|---|
| `0ab8097` to `9ce5fa5` | 85 of 100 | 3 of 24 | 1 to 8 |
| while 8 was being fixed | 5 of 5 | 8 of 25 | 8 |
| `2726bd9` to `4046d2a` | 29 of 30 | 17 of 17 | 9 |
| `c282de8` to `51d6bb2` | 36 of 36 | 6 of 6 | 10 |

Twelve earlier runs on separate machines and two at 120,000 on one passed, and none failed. One more on one machine ran out of
its time before it was judged, as did eight rounds. The oldest builds ran under looser forms of some checks.

Failures 1 to 10 are fixed, and each has a test, named in [the journal](bugs.md). Four were late answers (1, 5, 6 and 8, which
had [several causes](late-answers.md), one in the run itself; an independent review found the changed run as strict as before). The others:
a scrubber that skipped the index's filters (2), a stolen port (3), a full disk at a first start (4), a slow leader that stayed in office (7),
a flipped bit that made RocksDB loop for ever (9), and an oversized append that got a small one refused (10).

### Promises checked from outside the fault run

One-off scripts, written from the documents alone and not kept in the repository, checked these on real processes of `42792f3`.
The named tests guard them in the suite.

| Promise | What was done | Result | Tests |
|---|---|---|---|
| The ticket rules hold through `decide`. `Accepted` is in the log once; `Declined` is fresh, true, and never said to an order's own sale | 24 clients placed 1,500 orders a second, with refunds and repeats, on 3 and on 5 voters, through 24 kills, freezes, wipes and restarts of all nodes. 437,360 outcomes were compared with the log. | Held at every prefix, and every limit was reached | `TicketsOnAClusterTest`, `DecideTest` |
| Bad input gets Invalid and harms nobody | 1,068 bad appends, 300 connections of noise, requests just at each limit; 120 appends of 9 MiB at a 60 MiB read replica, beside 12,769 small ones | Held | `BadInputTest`, `SmallNodeTest` |
| A disk of another cluster, node or history is rejected untouched | Five such disks, hashed before and after | All rejected, but see failure 13 | `StartupRefusalTest`, `ReadReplicaTest` |
| A cold start waits for every voter, or for `vouch` | Two of three voters and a read replica were restarted. | Held | `RejoinTest` |
| A backup holds what was acknowledged; a restore keeps keys and makes a new history | A backup under load, 200 keys, 15 calls pinned to the old history, a flipped bit | Held | `BackupTest` |
| A slow subscriber slows only itself | 150 stopped reading a log that grew to 190 MB; three woke later. | No append failed; their p99 went from 13 to 20 ms | `GrpcCallsTest` |
| Large appends keep order, keys and conditions, and do not starve | 1,499 of up to 7 MiB, and 78 groups, raced 39,483 small ones through 12 faults on the leader. 435 more met 128,000 small ones a second. | Held; none of the 435 waited over 1.1 s | `LargeAppendsTest`, `LargeAppendsAcrossTermsTest` |
| A long scan sends empty pages, and is right | Seven scans of 12 s and more, one of them through the client while each node was killed | Held, with at most 1.4 s of silence in a search for events | `GrpcCallsTest` |
| The index is right after a torn manifest, and after kills while it flushes and merges | Twelve manifests were cut short, or had zeros or noise at the end; three kills among 3 million events. Counts and keys were compared with the log. | Held. The four with zeros or noise cost a rebuild. | `PowerLossTest` |
| A returning voter becomes ready and carries commits, also on busy cores | Twelve returns, eight of them beside two busy loops a core, and in two of those the leader was killed as the voter started; then others were killed. | Held; ready within 32 s | `RejoinTest` |
