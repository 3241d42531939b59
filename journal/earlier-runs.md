# Earlier runs

The figures of earlier builds, as they were reported then, against the targets of that time. Most on-sales here had a
rehearsal in their warm-up, so they do not compare with a first rush. [Performance](../docs/performance.md) has the present figures.

Kestrel carries the on-sale's 120,000 appends a second on one 32-core machine. The worst group's p99 is 44 to 106 ms. That **misses the
targets** of about 28 ms for the crowd and 11 for bystanders and subscribers. [Benchmarks](../lab/harness/BENCHMARKS.md) says how each scenario is run. Every run here
passed its audit unless it says otherwise, and bold is a miss.

Unless it says otherwise, three voters and the load share one virtual machine with 32 AMD EPYC hardware threads and one
disk, with sync on, and the build is `42792f3`. Such machines differ, and so do their hosts from hour to hour.

## The main job

`./kestrel bench onsale`, timed alternately with the first version, `0ab8097`, on a machine that ran nothing else.

| | Target | Run 1 | Run 2 | Run 3 |
|---|---|--:|--:|--:|
| Committed a second | 120,000 | 120,749 | 121,001 | 120,906 |
| Calls with no answer | 0 | 0 | 0 | 0 |
| Bare replication's p99, the floor (ms) | | 3.0 | 2.8 | 2.7 |
| Hot sales: p50, p99, p99.9, max | 10 × floor | 19, **40**, 50, 53 | 17, **42**, 52, 75 | 19, **39**, 50, 57 |
| Hot refusals | 10 × floor | 12, **44**, 59, 78 | 13, **41**, 80, 109 | 17, **106**, 130, 167 |
| Bystanders | 4 × floor | 10, **34**, 55, 123 | 10, **47**, 83, 250 | 9, **29**, 66, 217 |
| Subscribers' lag, p99 | 4 × floor | **25** | **36** | **22** |
| The leader's memory (MiB) | 8,192 | 6,053 | 6,029 | 6,030 |
| `0ab8097`: committed a second | | 20,742 | 43,064 | 43,018 |
| `0ab8097`: calls with no answer | | 3.7 million | 2.8 million | 2.9 million |

The host was busy during the first run of `0ab8097`. On the same kind of machine `4046d2a` had p99s of 42 to 77 ms for sales, 49 to 90 for refusals and 30 to 47 for
bystanders, so the changes since then do not show in a run this short. Its driver also had 10 event loops, not 16. The best run that we have seen, of `c282de8` on another machine, had 18, 23 and 17.
[The journal](gains.md) times the earlier gains one by one, at a sixth of the rate.

**The bottleneck is the cost of a message:** 400 clients are too many to share writes, and the machine is two thirds full before the crowd comes.
Each 100,000 appends a second take 5 to 6 cores for the clients and 12 to 16 for the three nodes. [The journal](tail-latency.md) has the profile and what was tried. With no
room to spare, a machine whose host takes a third of its time collapses: waits reach seconds, and calls are refused.

**The first hot show that a cluster meets is several times slower,** while [the JVMs compile again](warm-up.md). The runs above had a small one in their warm-up, which `onsale` no longer has. With
no rehearsal, the crowd's p99 on `c282de8` was 218 to 471 ms.

### Ten minutes

`--no-floor --seconds 600 --data-bytes 24`, one run. The events are small because full-size ones would take 150 GB.

| Committed a second | No answer | p99: hot sales | Hot refusals | Bystanders | Subscribers | The leader's memory |
|--:|--:|--:|--:|--:|--:|--:|
| 120,612 | 0 | **85** | **103** | **125** | **39** | 8,042 MiB |

![The long run, one second in every five](onsale.svg)

Throughput held through flushes, compactions and scrubbing. **Latency drifts upwards:** the median second's p99, two minutes at a time, was 14, 19, 33, 39 and 120 ms.
So that it does not sell out, this run has eight times the fans and seats, 48 million tags. They [outgrow the cache](index-stubs.md#when-the-tags-outgrow-it) of about 8 million, and
a follower's reads then take 3 cores instead of 1.

### When a machine fails

`bench failover --warm-up 30 --faults F` at 120,000 a second, five rounds each.

| Fault | Longest pause in commits (ms) | Target | Calls with no answer | Earlier, on `c282de8` or just before |
|---|--:|--:|--:|--:|
| The leader is killed | 361 | 500 | 0 | 261 |
| Frozen | 680 | 1,000 | 0 | 648 |
| Cut off | 725 | 1,000 | **9,095** | 712 |
| Stopped politely | 83 | 100 | 0 | 81 |
| A follower is killed (two rounds) | not run again | 100 | | 12 |
| A rolling restart (one round) | not run again | 100 | | 51 |

Every call was answered in the earlier runs. **Commits resume in time, but latency stays high while the new leader compiles:** the p99 of the whole run was 1.3 s with kills and with polite stops. On another machine, whose host was busy, it was 1.7 s with frozen leaders and 8.8 s with
leaders cut off. A first run each of kills and polite stops was cut short in its audit by a time limit, and has no figures.
On 8 cores at a tenth of the rate, a polite stop took **84 to 120** ms and a rolling restart **101 to 172**.

### On separate machines

On `a2e59f7`, with a virtual machine of 4 cores for each voter and one of 8 for the load. The network between them is a tunnel with a
round trip of about 2 ms, which fills a core at about 60,000 appends a second. So the runs are `bench onsale --connect … --scale 0.2`:
24,000 a second. For zones, the round trip between voters was raised to about 3.3 ms when idle and 4 under load, and the clients' was left alone.

| Three runs, `--warm-up 30 --seconds 20` (ms) | 3 voters | 3 in zones | 5 voters | 5 in zones |
|---|---|---|---|---|
| Bystanders' p50 | 8, 8, 8 | 11, 10, 11 | 9, 8, 8 | 12, 10, 10 |
| Bystanders' p99 | 41, 22, 15 | 83, 33, 36 | 57, 22, 18 | 144, 26, 28 |
| Hot sales' p99 | 35, 27, 16 | 32, 19, 24 | 20, 23, 24 | 28, 62, 60 |
| Hot refusals' p99 | 29, 25, 22 | 39, 34, 38 | 25, 64, 24 | 51, 39, 38 |

Every call was answered. The three runs followed each other on one new cluster, so the first met cold nodes. Then, in one more run of five minutes, its
leader failed every 15 s and came back after 3 s. The driver had one line added, to print each pause of over 20 ms.

| Longest pause in commits, each round (ms) | 3 voters | 3 in zones | 5 voters | 5 in zones | Target |
|---|---|---|---|---|---|
| Killed | 113, 125, 146, 133 | 163, 136, 132, 146 | 188, 120, 146, 149 | 215, 116, 144, 212 | 500 |
| Frozen | 644, 667, 659, 659 | 650, 702, 664, 661 | 729, 705, 653, 671 | 649, 678, 658, 692 | 1,000 |
| Cut off from peers and clients | 632, 643, 670, 639 | 641, 636, 639, 640 | 783, 645, 645, 719 | 744, 659, 629, 639 | 1,000 |
| Stopped politely | 46, 25, 26, 39 | 45, 36, 63, under 20 | 51, 92, 31, 43 | 93, 35, 81, 35 | 100 |
| Calls that the client shed, of 7 million | **150** | 0 | **54** | **522** | 0 |

No election began without a cause. **Commits resume in time, but latency can stay high:** after some faults the buyers' p99 was above a second
for 5 s or more, 3.7 s at worst, and clients refused some calls as in [an overload](overload.md), without sending them. The likely cause is [the new leader's compiler](overload.md#after-a-kill).
Nothing has run at the full rate on a real network; [the fault runs](fault-runs.md) include some with partitions and power loss at 120,000 offered.

### The cost of TLS

`bench onsale --no-floor --scale 0.15 --warm-up 40 --seconds 20` on `a2e59f7` and 8 cores, alternately without and with `--secure`, which adds TLS on every
port and tokens. That took **13% more processor time**: 23.8, 23.6 and 25.9 cores for each 100,000 a second, against 22.5, 20.4 and 21.8. Bystanders' p99 was 8 to 9 ms
either way, and hot sales' was 18, 11 and 13 ms against 14, 10 and 8.

## Against other stores

`bench spread --peers`, one run: the highest throughput of "read, then buy" with a p99 under 50 ms for 30 s.

| Kestrel, 3 voters | PostgreSQL, 3 replicas | etcd, 3 members | UmaDB, 1 node |
|--:|--:|--:|--:|
| 210,351 | 22,705 | 2,896 | 2,019 |

That is **9.3 times** the best replicated peer, and the target is 20. Trials of 230,000 and more failed within 3 s. On another machine, without the peers, it was 154,714. An earlier
build reached 154,431 on this one, before [compaction was rate-limited](index-compaction.md#its-pace).

## The other scenarios

| Scenario | Result | Target |
|---|---|---|
| `storm` | 10,000 sold; all answered in 0.47 s; 1.0 attempts a sale; bystanders slowed 1.6 times | 0.5 s, 1.1, 2 |
| `storm-plain` | All answered in 4.0 s; 1.7 attempts a sale; bystanders slowed 1.2 times. One of four runs of earlier builds took **5.4 s**, and slowed them **3.1** times. | 5 s, 3, 2 |
| `storm-plain --naive` | 7,911 sold; bystanders slowed 1.6 times | 5,000, 2 |
| `overload`, three cores a node | 95% of the peak, and normal in 0.5 s. With the leader killed **73%**, and 1.75 s. **52,255** calls had no answer. Other runs, bare clients and unary calls did worse: see [the journal](overload.md). | 80%, 2 s |
| `catchup` at the full rate, two machines | **647,302** and **588,945** events a second; p99 from 50 to 139 ms and from 58 to 226, slowdowns of **2.8** and **3.9**; longest pause 53 and 91 ms. On a starved host it collapsed before the voter returned, as did the build before. | 1M, 2, 250 ms |
| | `c282de8` took in **842,669**, with a slowdown of **39**. The [cores are the limit](catching-up.md#on-one-machine). | |
| `catchup`, scale 0.1, separate machines, earlier builds | **580,000 to 980,000** full-size events a second; **990,000** for 200M small ones; slowdown at most 1.4; longest pause 55 ms ([all runs](catching-up.md#figures)) | 1M, 2, 250 ms |
| `history`, scale 0.35, 100M events, 4 GiB a node | Slowdown 1.08; ready in 2.8 s; index 25 bytes an event; every call answered | 1.5, 5 s, 60 |
| `history --aged`, one voter on 8 cores | At scale 0.15, median 5.8 → 7.2 ms, p99 28 ms, ready in 2.8 s, 29 bytes an event. At 0.25 **calls were refused.** See [capacity](../docs/capacity.md#keys). | The full rate |
| `history` at the full rate, 1M events, 4 GiB a node | The rate held, with a p99 of 137 ms. The killed leader was ready after **24 s**, and **11,941** calls were refused meanwhile. It has not run on a long log. | 5 s |
| | Earlier builds and one voter: slowdowns of 0.97 to 1.24 with cores to spare, and **1.5 to 3.3** without; ready in 2 s ([all runs](long-log.md#figures)) | |
| `fleet`, 1,000 nodes on 30 machines ([all runs](read-replicas.md#measured)) | Slowdown 0.92, though the leader's host was busy; lag 88 ms (148 and **498** on earlier builds); egress ratio 1.02; at most 189 MiB; healed in 6.2 s | 1.5, 250 ms, 1.5, 200 MiB |
| `fleet`, 150 nodes on 24 cores, an earlier build | Lag 135 ms; slowdown **16** | 250 ms, 1.5 |
| `fleet --large`, 10 replicas on machines of their own (`67b8594`) | 120,868 a second, lag 131 ms, slowdown 1.45 with five voters; **677 ms and 4.0** with three | 120,000 |

## A later build in its first rush, against `4f49d9d`

`./kestrel train`, then `./kestrel bench onsale --seconds 30` on `7b766591`. That is half of the default 60 s. It ran alternately
with `4f49d9d` (`--no-rehearsal --seconds 30`), which has no `train`.

| | Target | Run 1 | Run 2 | Run 3 | `4f49d9d` |
|---|---|--:|--:|--:|--:|
| Committed a second | 120,000 | 121,282 | 121,199 | 121,377 | 121,605, 121,600, 121,415 |
| Calls with no answer | 0 | **877** | 0 | 0 | 0, 0, 0 |
| The floor's p99 (ms) | | 3.24 | 3.97 | 3.71 | 20.7, 4.21, 2.92 |
| p99 of hot sales (ms) | 10 × floor | **194** | **145** | **98** | **582, 509, 374** |
| Of hot refusals | 10 × floor | **422** | **231** | **106** | **1,539, 1,104, 797** |
| Of bystanders in the rush | 10 × floor | **271** | **163** | **92** | not reported |
| Of all bystanders | 4 × floor | **569** | **62** | **39** | **261, 234, 180** |
| Of subscribers' lag | 4 × floor | **361** | **34** | **28** | **134, 150, 141** |
| Cores for 100,000 a second, clients included | 14 | **18.9** | **19.6** | **19.4** | **20.4, 20.2, 20.1** |
| The leader's memory (MiB) | 8,192 | 7,110 | 7,100 | 7,072 | 5,926, 5,957, 5,936 |

## `66fc8a7e` in its first rush, against the first version

`./kestrel bench onsale --no-floor --seconds 30` ran alternately with the first version, `0ab8097`, which has no `train`. `./kestrel bench onsale --rules --seconds 30`
ran on another such machine. Both take half of the default 60 s. The host was busy, and the last row shows how much.

| | Target (with rules) | With conditions | With `--rules` | `0ab8097` |
|---|---|--:|--:|--:|
| Committed a second | 120,000 | 121,910; 121,135; 121,198 | **119,768**; 122,252 | **37,275; 46,009; 74,394** |
| Calls with no answer | 0 | 0; 0; 0 | **32,297; 8,928**, refused as overloaded | **1.8; 1.4; 0.6 million** |
| The floor's p99 (ms) | | not run | 17.5; 6.3 | not run |
| p99 of hot sales (ms) | 10 (5) × floor | **235; 140; 89** | **110; 36** | **no answer** |
| Of hot refusals | 10 (5) × floor | **1,060; 166; 97** | **514**; 22 | **no answer** |
| Of bystanders in the rush | 10 (5) × floor | **502; 115; 74** | **931**; 22 | not reported |
| Of all bystanders | 4 × floor | **294; 61; 45** | **3,457; 1,449** | **no answer** |
| Of subscribers' lag | 4 × floor | **251; 48; 48** | **1,291; 796** | **50,561; 37,650; 31,244** |
| Cores for 100,000 a second, clients included | 14 (10) | **18.3; 19.9; 20.0** | **16.4; 13.9** | **58; 58; 36** |
| The leader's memory (MiB) | 8,192 | 7,127; 7,128; 7,114 | 7,098; 7,087 | 4,093; 4,420; 3,684 |
| Seconds that all cores together waited for the host | | 258; 133; 8 | 295; 151 | 297; 138; 43 |

## `33e49f17` and `66fc8a7e`

Three voters and the load share one virtual machine with 32 AMD EPYC hardware threads and one disk, with sync on, after `./kestrel train`.
Every run that finished passed its audit, and none is left out. **Bold is a miss.** [Benchmarks](../lab/harness/BENCHMARKS.md) says how each scenario is run.

### The main job

On `33e49f17`, which is from before segments were compressed. `./kestrel bench onsale --seconds 30`, half of the default 60 s, ran alternately without and with `--rules`.
The long run is `./kestrel bench onsale --seconds 600 --data-bytes 24 --no-floor`, so its events are small. A floor counts as at most 8 ms, and the long run is judged by one of 3.

| | Target (with rules) | With conditions | With `--rules` | Ten minutes |
|---|---|--:|--:|--:|
| Committed a second | 120,000 | 121,387; 121,413 | 121,307; 121,315 | 120,622 |
| Calls with no answer | 0 | 0; 0 | 0; 0 | 0 |
| The floor's p99 (ms) | | 15.0; 2.8 | 3.3; 3.4 | not run |
| p99 of hot sales (ms) | 10 (5) × floor | **184; 145** | **119; 21** | **110** |
| Of hot refusals | 10 (5) × floor | **218; 189** | **105**; 12 | **48** |
| Of bystanders in the rush | 10 (5) × floor | **175; 146** | **57**; 15 | **54** |
| Of all bystanders | 4 × floor | **95; 55** | **31; 15** | **31** |
| Of subscribers' lag | 4 × floor | **58; 41** | **25; 20** | **20** |
| `drift` | 1.5 over ten minutes | | | 1.15 |
| Cores for 100,000 a second, clients included | 14 (10) | **19.6; 19.8** | **13.8; 14.0** | **19.2** |
| The leader's memory (MiB) | 8,192 | 7,030; 7,031 | 7,026; 7,030 | 8,024 |
| Seconds that all cores together waited for the host | | 112; 55 | 3; 9 | 32 |

The first version, `0ab8097`, committed 37,000 to 74,000 a second in [three such runs](#66fc8a7e-in-its-first-rush-against-the-first-version),
and left 0.6 to 1.8 million calls unanswered. In both runs there with `--rules`, `66fc8a7e` stalled for seconds on a busy host and refused calls.

**`spread` has no figure for `33e49f17`.** Its search was stopped by a time limit after 695 s, with 104 s of waiting for the host, in a trial at about 200,000 a second.

### Storms

The first row is one run of `33e49f17`, with 1 s of waiting for the host. The others are two runs each of `66fc8a7e`.
Every buyer was answered and the code sold out, except with `--naive`.

| `./kestrel bench` | All answered (s) | Target | Attempts a sale | Bystanders' slowdown (target 2) |
|---|--:|--:|--:|--:|
| `storm`, on `33e49f17` | **0.41** | 0.25 | 1.0 | **6.3** |
| `storm` | **0.44; 0.34** | 0.25 | 1.0 | **11.0; 4.6** |
| `storm --rules` | **0.28; 0.27** | 0.25 | 1.0 | **9.6; 11.2** |
| `storm --returns 500` | **0.44; 0.40** | 0.25 | 1.0 | **10.2; 9.9** |
| `storm --rules --returns 500` | **0.29; 0.29** | 0.25 | 1.0 | **12.9; 17.2** |
| `storm-plain` | 3.9; 4.1 | 5 | 1.2 | **8.7; 5.4** |
| `storm-plain --naive` | 5,853 and 6,372 sold in 40 s, 99% in order | 5,000 sold | 2.1; 2.0 | **4.0; 2.4** |

### Faults and overload

One run of each, on `66fc8a7e`.

| Command | Result | Target |
|---|---|---|
| `./kestrel bench failover --faults kill,pause,partition,planned --times 2 --warm-up 30` (two of each fault, not five) | Longest gaps of 147, 660, 661 and 53 ms. **8, 6, 7 and 5 slow seconds. 12,377 calls refused as overloaded.** No election without a fault. | 300, 800, 800 and 100 ms; 1 slow second; every call answered |
| `taskset -c 12-31 ./kestrel bench overload --pin 0-3/4-7/8-11` | **75%** of a peak of 118,364 a second, and normal after **2.25 s**. After a kill **61%** of the survivors' peak, and **no recovery** within the run. 6.3 million calls refused, and **432,272 never sent** because too many were waiting. | 80%; 2 s; every call answered or refused |
| `./kestrel bench onsale --rules --no-floor --rate 240000 --seconds 30` | **174,436** committed a second. **1.3 million calls refused** as overloaded, so no group has a finite p99. | Every p99 within 50 ms |
## What the fixes from `a69ddc4f` to `2f8ca06c` cost

Each bug's file in [the journal](bugs) says what its fix cost. `./kestrel bench onsale --seconds 30` was compared
with `a69ddc4f` four times as the fixes came in. Each time, the two builds ran alternately, three times each, on 32 cores.

| Build | Appends a second | Worst p99 | CPU |
|---|---|---|---|
| `a69ddc4f` | 121,156; 121,162; 117,402 | 1,548 ms; 171 ms; unbounded | |
| `4b1cda3f` | 121,224; 121,386; 121,305 | 194 ms; 713 ms; 775 ms | 4% more |
| `a69ddc4f` | 121,219; 121,241; 121,350 | 1,015 ms; 211 ms; 1,180 ms | 2,557 s; 2,013 s; 2,017 s |
| `b5fb00fe` | 121,441; 121,195; 121,320 | 143 ms; 251 ms; 449 ms | 2,497 s; 2,110 s; 2,065 s |
| `a69ddc4f` | 120,952; 121,290; 121,317 | 83 ms; 221 ms; 288 ms | 2,535 s; 1,999 s; 2,036 s |
| `ad292513` | 121,369; 121,161; 121,384 | 349 ms; 287 ms; 521 ms | 2,429 s; 2,072 s; 2,083 s |
| `a69ddc4f` | 121,055; 121,295; 121,303 | 1,246 ms; 98 ms; 74 ms | 2,472 s; 1,964 s; 1,953 s |
| `fa5256f1` | 121,211; 121,451; 121,264 | 565 ms; 641 ms; 522 ms | 2,428 s; 2,048 s; 2,067 s |

The fixed store holds the rate. In the last comparison it used 5% more CPU at the median, and **its worst p99 was about six times
as long:** 565 ms against 98 ms. The runs vary much with the load of the host, and the old build's 1,246 ms came when it waited longest for its cores.
But the later build was the slower one in five of the last six pairs, so that is probably a real cost. Which fix causes it is not known.
Nothing on the path of an append has changed since `fa5256f1`.

## The main job on `84173cb4`

"Now" is that build.

`./kestrel bench onsale --seconds 30`, alternately with each older build. The targets are 10 times the p99 of bare
replication for the worst group, and 4 times for bystanders and subscribers. That floor was 3 to 5 ms where it was run.

| Build | Host wait (s) | Committed a second | Worst group's p99 (ms) | Bystanders' | Subscribers' | Cores for 100,000/s (target 14) |
|---|--:|--:|--:|--:|--:|--:|
| Now | 42 | 121,287 | **102** | **34** | **27** | **19.8** |
| Now | 13 | 121,197 | **130** | **39** | **33** | **20.4** |
| Now | 2 | 121,346 | **82** | **26** | **20** | **19.6** |
| The first version, `0ab8097` | 306, 4, 37 | 39,370; 59,867; 31,747 | 1.1 to 1.8 million calls unanswered | | | 46 to 83 |
| Now | 53 | 121,272 | **212** | **63** | **43** | **20.2** |
| Now | 659 | **110,153** | **146,056 calls refused** | | **461** | **18.0** |
| Now | 519 | **119,543** | **1,928, and 9,134 calls refused** | **1,928** | **390** | **18.5** |
| `4f49d9d`, with `--no-rehearsal` | 69, 10 | 121,338; 121,379 | 1,261; 891 | 294; 156 | 112; 61 | 20.9; 20.8 |
| The same | 572 | 110,815 | 23,604 calls unanswered | 8,692 | 3,189 | 19.5 |

Part of the gain is [the load generator's](benchmark-driver.md#the-drivers-own-cost) and not the store's. An
append allocates 25 KB in all processes together, where the aim is 8. The leader takes 7,050 MiB of the 8,192 allowed.
