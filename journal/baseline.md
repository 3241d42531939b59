# The baseline before the speed work

Commit `2ce4f598` has this round's fixes and no speed work. It ran on a quiet machine of 32 cores (virtual, AMD EPYC, 128 GiB, one disk), with three voters and the load on it, and sync on.
The on-sales had one such machine, and the rest another. Each checkout was first built with `./kestrel --help && ./kestrel train`. There were no trial runs, and every run is here.
**All twelve passed their audit.** Bold is a miss. "Host wait" is the time for which all cores together waited for the machine's host.

## The on-sale

`./kestrel bench onsale --json`, alternately with the last release: old 1, new 1, old 2 and so on. Old is `2f8ca06c`, and new is `2ce4f598`. Times are in ms.

| | Target | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
|---|---|--:|--:|--:|--:|--:|--:|
| Seed | | 2010853344 | 937990724 | 1339025799 | 1500131190 | 1314725286 | 337457486 |
| Host wait (s) | | 6 | 14 | 46 | 15 | 2 | 2 |
| Committed a second | 120,000 | 120,975 | 121,016 | 120,890 | 120,848 | 120,920 | 120,975 |
| Calls with no answer | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| The floor | Counts as at most 8 | 16.1 | 3.6 | 3.7 | 3.0 | 2.9 | 3.7 |
| Hot sales' p99 | 6 × floor | **66** | **84** | **70** | **72** | **26** | **41** |
| Hot refusals' p99 | 6 × floor | **85** | **58** | **172** | **105** | **105** | **56** |
| Bystanders' p99 in the rush | 6 × floor | **68** | **62** | **133** | **88** | **77** | **44** |
| Bystanders' p99 | 3 × floor | **44** | **33** | **56** | **54** | **26** | **28** |
| Bystanders' p50 | The floor | **11.3** | **8.8** | **9.6** | **9.8** | **8.1** | **8.5** |
| Subscribers' lag, p99 | 3 × floor | **38** | **29** | **33** | **45** | **21** | **23** |
| The longest wait | | 172 | 150 | 300 | 268 | 182 | 130 |
| Cores for 100,000 a second | 9 | **21.0** | **20.6** | **20.5** | **20.8** | **20.3** | **20.6** |
| Of those, the leader's | | 6.6 | 6.4 | 6.4 | 6.7 | 6.5 | 6.6 |
| Bytes allocated for an append | 4,000 | **26,306** | **26,015** | **26,151** | **26,330** | **25,931** | **26,003** |
| Log bytes an event | 120 | Not reported | Not reported | Not reported | **393.5** | **393.5** | **393.5** |
| The leader's memory (MiB) | 8,192 | 7,234 | 7,227 | 7,232 | 7,239 | 7,230 | 7,233 |

The fixes cost nothing that this can show. The median processor time is the same, and the tails overlap. The leader's own share may be 2% higher.

## The aged log

`./kestrel bench history --aged --json`, at full size and length, on [the model](aged-model.md): 500 million events, in 6,350 index files and 9 sorted runs, with 819 MiB of cache.
The first run built it, in about 70 s.

| | Target | Run 1 | Run 2 | Run 3 |
|---|---|--:|--:|--:|
| Seed | | 1186036063 | 305273158 | 663842336 |
| Host wait (s) | | 11 | 2 | 2 |
| Committed a second, after the first | 120,000 | **3,328** | **3,869** | **3,852** |
| Committed in the first second | | 4,262 | 4,428 | 5,083 |
| Calls with no answer | 0 | **3,609,739** | **3,573,898** | **3,566,754** |
| `coldP99Ms` and `worstP99Ms` | 250 and 50 | **Infinite** | **Infinite** | **Infinite** |
| `slowdown` | 1.5 | `null` | `null` | `null` |
| Sold to the crowd, of 10,000 | | 1,500 | 2,075 | 1,854 |
| Disk reads an append | 1 | **11.3** | **11.3** | **11.2** |
| KB read for an append, by the busiest voter and each other | | 62; 16 | 62; 16 | 62; 16 |
| Cores for 100,000 a second: all, and the busiest voter | | 461; 206 | 403; 185 | 407; 186 |
| Until a killed voter votes (s) | 5 | 3.2 | 2.9 | 3.2 |
| Until it is ready (s) | | 4.7 | 5.3 | 4.7 |
| Opening the index's files (s) | | 24 | 23 | 22 |
| The whole-log read, events a second | | 22,742 | 29,933 | 36,773 |

**It carries 3% of the rate.** The 27,000 a second of [the first model](thirty-billion.md) came from an easier scenario, and do not compare.
Only about 15 cores were busy, and the disk served 38,000 to 44,000 reads a second. That points to waiting for reads, but it was not profiled.
The figures for each append are those of an overloaded store: they include the work for calls that never committed. They are not what an append would cost at a rate that it carries.

## Once each

| `./kestrel bench` | Seed | Result | Target |
|---|---|---|---|
| `storm-plain --moving` | 1634515500 | A "no" waits **163 times** as long as a bystander: p99 1,421 ms against 8.7, and p50 436 against 3.4. Sales' p99 was 79 ms, and bystanders' slowdown 1.4. All were answered, and 100 sold. | 3 times |
| `onsale --servers 4000 --no-floor` | 773234392 | 120,949 a second, all answered. The p99 was **214** ms for hot sales, **350** for hot refusals, **308** for bystanders in the rush, **161** for all bystanders (p50 **19**) and **241** for subscribers. **22.3** cores for 100,000, and **28,503** bytes allocated. The driver was 19 ms late at p99. | As for the on-sale, whose floors were 3 to 4 ms |
| `onsale --profile --no-floor` | 2088258047 | **116,815** a second, and **189,697 calls with no answer,** which the client refused as overload. Every group's p99 was **infinite,** and bystanders' p50 **119** ms. **22.3** cores for 100,000, and **29,008** bytes allocated. | The same |

The host waits were 0, 1 and 59 s. So the profiled run had both the profiler's cost and the busiest host of these runs, and one run cannot say which tipped it over.

## Where an append's time goes

This is from that profiled run, in µs for each committed append. Its total is 8% above the 203 to 208 of the plain runs. The target is 90.

| | The load | Client library | Leader | Each follower | All |
|---|--:|--:|--:|--:|--:|
| Kernel sockets, clients |  | 16.7 | 6.73 | 4.47 | 32.3 |
| Index: flush, compaction |  |  | 7.06 | 7.39 | 21.8 |
| Wake-ups, naps, polls |  | 4.80 | 6.68 | 4.70 | 20.9 |
| Decode, validate, encode |  | 6.27 | 6.39 | 1.60 | 15.9 |
| Call bookkeeping, decide() |  | 8.84 | 4.96 | 0.99 | 15.8 |
| HTTP/2, Netty |  | 6.16 | 3.05 | 2.35 | 13.9 |
| Subscriptions |  | 1.84 | 1.02 | 4.51 | 11.9 |
| Log write, sync |  |  | 3.96 | 3.94 | 11.8 |
| Index: memtable |  |  | 3.94 | 3.80 | 11.5 |
| Resolve |  |  | 11.3 |  | 11.3 |
| Load, ledger, ticket rules | 8.82 |  |  |  | 8.82 |
| Scrub |  |  | 2.77 | 2.78 | 8.34 |
| Reads |  |  | 0.43 | 3.70 | 7.84 |
| Admission |  | 4.76 | 1.49 | 0.47 | 7.18 |
| GC threads |  | 1.03 | 3.25 | 0.80 | 5.89 |
| Replication |  |  | 2.37 | 1.20 | 4.78 |
| Sequence |  |  | 3.97 |  | 3.97 |
| JIT |  | 1.42 | 1.02 | 0.40 | 3.23 |
| Kernel sockets, peers |  |  | 1.72 | 0.62 | 2.96 |
| Hash |  |  | 0.94 | 0.51 | 1.96 |
| Unmatched |  | 0.03 | 0.14 | 0.29 | 0.76 |
| Total | 8.82 | 51.8 | 73.2 | 44.5 | 222.9 |

| For each append | The load and its clients | Leader | Each follower | All |
|---|--:|--:|--:|--:|
| System calls | 1.95 | 1.25 | 1.32 | 5.84 |
| Context switches | 0.15 | 0.21 | 0.16 | 0.68 |
| Bytes read from the disk | 1 | 42 | 45 | 133 |
| Bytes allocated | 4,366 | 13,919 | 5,362 | 29,008 |

| Sent for each append | Bytes | Packets |
|---|--:|--:|
| From clients to the leader | 849 | 0.57 |
| From clients to all followers | 37 | 0.32 |
| From the leader to clients | 655 | 0.32 |
| From all followers to clients | 2,366 | 0.51 |
| From the leader to all followers | 1,288 | 0.06 |
| From all followers to the leader | 2 | 0.02 |
| Total | 5,195 | 1.80 |
