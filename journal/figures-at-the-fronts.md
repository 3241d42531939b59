# The figures when the fronts were new

As they were reported then. [Performance](../docs/performance.md) has the present ones.

Kestrel carries the on-sale's 120,000 appends a second on one 32-core machine, on a short log. In a cluster's first rush
the worst group's p99 was **36 ms on a quiet host,** and far worse on a busy one. An append costs **157 to 169 µs, where the target is 90.**
On a model of 30 billion events with random keys it carries [two thirds of that rate](#scale). When the host takes many of the cores, Kestrel falls short of the
rate on a short log too, and refuses calls.

Three voters and the load share one virtual machine with 32 AMD EPYC hardware threads and one disk, with sync on. Its
host has other tenants. "Host wait" is the time for which all its cores together waited for the host in a run, of about
4,000 s that they had. The build is `84173cb4`, with the targets of its time, unless another is named.
Every run passed its audit, and **bold is a miss.** [Benchmarks](../lab/harness/BENCHMARKS.md) describes each scenario, and
[the journal](earlier-runs.md) has earlier builds.

## The main job

`./kestrel bench onsale --seconds 30` on `55f528ce`, which is half the usual length, with a new seed each time. It ran three times,
alternately with `2ce4f598`. That cost 183 to 198 µs an append, and had a worst p99 of 490 ms, 209 ms and infinity, at host waits of
3, 90 and 588 s. The floor is the p99 of bare replication in the same run, and counts as at most 8. Times are in ms.

| | Target | Run 1 | Run 2 | Run 3 |
|---|---|--:|--:|--:|
| Host wait (s) | | 466 | 352 | 4 |
| Committed a second | 120,000 | 121,375 | **114,949** | 121,328 |
| Calls with no answer | 0 | 0 | **40,977** | 0 |
| The floor | | 9.0 | 4.7 | 6.3 |
| The worst group's p99 | 6 × floor | **116** | **Infinite** | 36 |
| Bystanders' p99 | 3 × floor | **64** | **Infinite** | 17 |
| Bystanders' p50 | The floor | **15** | **172** | **6.8** |
| Subscribers' lag, p99 | 3 × floor | **43** | **169** | 17 |
| Cores for 100,000 a second | 9 | **16.9** | **15.7** | **16.8** |
| Bytes allocated for an append | 4,000 | **14,263** | **15,336** | **14,290** |
| Log bytes an event | 120 | 104 | 104 | 104 |
| The leader's memory (MiB) | 8,192 | 7,027 | 7,057 | 7,025 |

[The journal](fronts.md#where-the-time-goes) shows where the time goes. From 4,000 servers, one run on `2ce4f598` carried
the rate with a worst p99 of **350 ms**.

These variants ran on `84173cb4`:

| `./kestrel bench onsale` | Host wait (s) | Result | Target |
|---|--:|---|---|
| For the default 60 s | 311 | It carried the rush, with a p99 of **130 ms**. Then it **fell to 80,000 a second for the last 22 s, and 499,967 calls were refused.** The host is suspected, but that is not proven. | 120,000 a second |
| The same again, plotted below | 310 | **119,962** a second, all answered. The crowd's p99 was **58 ms**, and bystanders' **461**, from the last seconds. | |
| `--rules` | 270 | 120,792 a second, and a worst p99 of 23 ms over a slow floor of 8.7. **13.8** cores. | 5 × floor; 10 cores |
| `--seconds 600 --data-bytes 24 --no-floor` | 370 | 120,640 a second, all answered, and a drift of 1.11. The worst p99 was **499 ms**, and the leader took **8,700 MiB**. | Drift 1.5; 8,192 MiB |
| The same with `--rules` | 16 | 120,600 a second, all answered, and a drift of 1.10. The worst p99 was **30 ms**, at **14.3** cores and 8,103 MiB. | |
| `--rules --rate 240000 --seconds 30` | 43 | **220,235** a second, and **211,887 calls refused.** Twice the peak with conditions was not run. | Every p99 within 50 ms |
| On separate machines of 8 cores, `--connect`, on a build of the same day | | 36,000 and 45,000 a second, with a worst p99 of **637 to 919 ms**. At 60,000 [the network was full](event-loops.md#the-choice). | |

![Commits and the p99 in each second of an on-sale](onsale-84173cb4.svg)

The bottleneck is the cost of each message in the kernel, and the wait for a core at each hand-over between threads.
[The journal](tail-latency.md) has the attacks on it.

## Storms

50,000 buyers arrive at once for a code with 10,000 uses. Except with `--naive`, exactly that many were sold, or were
live at the fullest.

| `./kestrel bench` | All answered (s) | Target | Attempts a sale | Bystanders' slowdown (target 2) |
|---|--:|--:|--:|--:|
| `storm` | **0.35** | 0.25 | 1.0 | **3.3** |
| `storm --rules` | **0.35** | 0.25 | 1.0 | **5.4** |
| `storm --returns 500` | **0.44** | 0.25 | 1.0 | **7.3** |
| `storm-plain` | 4.1 | 5 | 1.2 | **4.6** |
| `storm-plain --naive` | 6,578 sold in 40 s, 99% in order | 5,000 sold | 2.1 | 1.6 |

With fronts, in one run each on nearly `657a28f1`, `storm` took **0.24 s** with a slowdown of **10.7**, and `storm-plain` **4.7 s** with
one of **197**. With `--moving` the p99 of a "no" was 1.3 s, or **23 times** the bystanders', where the target is 3.

## Faults and overload

| `./kestrel bench failover --warm-up 25`, five of each | Killed | Frozen | Cut off | Stopped politely |
|---|--:|--:|--:|--:|
| The longest pause in commits (ms), and its target | 202 (300) | 647 (800) | 620 (800) | **140** (100) |
| Slow seconds afterwards (target 1) | 1 | **3** | **6** | **10** |

Every call was answered, and there was no election without a fault.

![Commits and the p99 while the leader is killed five times](failover-84173cb4.svg)

| `./kestrel bench overload` | Peak a second | Share of it (target 80%; 50% for the last two) | After a kill | Normal again after (target 2 s) |
|---|--:|--:|--:|---|
| Our client, `--pin 0-3/4-7/8-11` | 180,552 | 84% | **73%** | 1.25 s; **3.5 s** after the kill |
| `--bare`, on 8 cores with `--scale 0.1 --pin 0-3` | 60,813 | 86% | 101% | 2 s; 0.25 s |
| `--unary`, the same | 42,170 | **45%** | **11%** | **Not within 8 s** |
| `--http`, the same | 23,308 | 88% | 74% | **Not within 8 s** |

Every call that was sent got an answer, or Refused with a time to retry. With `--unary`, **372,339 were never sent,**
because half a million were waiting.

## Scale

| `./kestrel bench` | Result | Target |
|---|---|---|
| `catchup --behind 12000000` at the full rate, on `9503fa16`: 18 million events in all | **617,153** events a second; slowdown **4.4**; longest pause 72 ms. The three voters and the copy share [one disk](copying-files.md#at-the-full-rate). | 1 million; 2; 100 ms |
| The same with `--empty` | 1,089,155 events a second, at **31%** of a plain copy; longest pause 17 ms. The p99 was 45 ms, but a stall before the return spoilt the comparison. | The same, and 70% |
| `catchup`, 200 million behind, on separate machines at 7,200 appends a second, on [an earlier build](copying-files.md) | 2.5 million events a second; slowdown 1.09 | Met at that load |
| `history --aged` on `16c3b9bc`, [one run at each rate](aged-model.md) | It carried 80,000 a second with 0.63 reads an append and a worst p99 of **1.9 s**. Offered 120,000, it committed **44,529**. A killed voter voted after 3.8 and **5.6** s. | The full rate; 1 read; 5 s; 60 bytes |
| `fleet --nodes 1000` on 18 machines of 8 cores, on nearly `9503fa16` | Slowdown 1.14, egress 1.03, 190 MiB. The replicas' lag was 91 ms with 148 of them, and **9.6 s** with 595. An earlier build on 30 machines had 88 ms. | 1.5; 1.5; 200 MiB; 250 ms |
| `views --seconds 20` | 81% of plain writes, and equal to the log. That is 119,708 events a second of the 202,710 that arrive, so the view lagged by up to 19 s. | 70% |

`history` without `--aged`, and `catchup` with the full 20 million, have not run on this build.

## Beside other stores

`./kestrel bench spread --peers` finds the highest rate of "read, then buy" that keeps the p99 under 50 ms for 30 s. The
target is 20 times the best replicated peer.

| Run | Kestrel, 3 voters | PostgreSQL, 3 replicas | etcd, 3 members | UmaDB, 1 node |
|---|--:|--:|--:|--:|
| `42792f3`, on a quiet host | 210,351 (**9.3 times**) | 22,705 | 2,896 | 2,019 |
| `1dd2fbbf`, with 3,021 s of host wait | 71,828 (**6.1 times**) | 11,872 | | |
| The same with `--rate 4000`, on a quiet host: the p99 | 3.8 ms | 5.2 ms | 44 ms | 17 ms |

The last row shows that etcd and UmaDB can do more than the first found. On a quieter host `84173cb4` held 195,307 a
second for 30 s with a p99 of 19 ms (`spread --rate 200000`), and nothing higher was tried.
