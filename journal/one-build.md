# One build, measured alone

[Performance](../docs/performance.md) had grown into a table of a dozen builds, which described none of them. So
`f2594d53a` was measured alone, in as many scenarios as fitted into two hours. Every run is here, the failed ones too.

There were three series, each on a fresh virtual machine of 32 AMD EPYC hardware threads and 128 GiB that ran nothing
else. Each build ran its own load and client, after `./kestrel train` where it has that. No run could last over 15
minutes, and each had a shorter limit of ours, so that it could not cost the others their time. "Host" is the seconds
that all cores together waited for the host. Above about 100 the machine was starved. Waits are in ms, and ∞ means that
over 1% of a group had no answer. Every run with figures passed its audit, and no audit failed.

## The aged log

`history --aged`, in this order. Both models were built before the first run.
[`watch.py`](paths/where-the-time-goes/watch.py) watched the runs of `f2594d53a`, for [the table of
stages](where-the-time-goes.md#the-table). Its last two left out the run on an empty log, and so have no `slowdown`.

| Build | Seed | Host | Commits a second | No answer; after the kill | Worst p99 | Cold p99 | New leader's p99 | Votes after, s | Reads an append | µs an append | Bytes allocated |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `e82adefd` | 827625903 | 176 | 62,309 | 2,076,243; 480,841 | ∞ | ∞ | ∞ | 6.2 | 1.38 | 403 | 32,457 |
| `f2594d53a` | 339103820 | 14 | 121,316 | 0; 0 | 151 | 53 | 173 | 4.6 | 0.10 | 207 | 20,030 |
| `e82adefd` | 266696865 | 18 | 60,206 | 1,472,740; 169,462 | ∞ | ∞ | ∞ | 5.8 | 1.45 | 426 | 35,199 |
| `f2594d53a` | 588715858 | 1 | 121,300 | 0; 0 | 90 | 47 | 116 | 4.0 | 0.10 | 207 | 20,291 |
| `e82adefd` | 593277681 | 27 | 71,428 | 1,238,471; 19,372 | ∞ | ∞ | 21,250 | 6.8 | 1.31 | 363 | 29,686 |
| `f2594d53a` | 2019173992 | 1 | 121,238 | 0; 0 | 78 | 40 | 117 | 4.1 | 0.10 | 206 | 20,432 |

| Seed | p50 / p99: hot sale | Hot refusal | In the rush | Bystander | Subscribers' p99 | On an empty log; slowdown |
|--:|--:|--:|--:|--:|--:|--:|
| 339103820 | 82 / 151 | 42 / 101 | 36 / 120 | 23 / 74 | 105 | 21; 3.5 |
| 588715858 | 52 / 90 | 32 / 55 | 30 / 76 | 20 / 56 | 41 | |
| 2019173992 | 50 / 78 | 34 / 69 | 27 / 73 | 18 / 55 | 100 | |

The one `slowdown` is that of the worst run. `d94fff9e` had 122, 104 and 74 ms, so three runs show no difference from
it.

## An empty log

`onsale`, in this order. The first version, `0ab8097`, ran with `--no-floor`, to save time.

| Build | Seed | Host | Commits a second | No answer | Floor | p99: hot sale | Hot refusal | In the rush | Bystander | Subscriber | Bystanders' p50 | µs: all; leader | Bytes allocated |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `0ab8097` | 646556410 | 29 | 32,711 | 3,384,617 | | ∞ | ∞ | | ∞ | 67,764 | ∞ | | |
| `f2594d53a` | 852842049 | 7 | 120,809 | 0 | 3.2 | 48 | 22 | 37 | 20 | 17 | 9.7 | 185; 37 | 16,833 |
| `0ab8097` | 1212560112 | 30 | 47,323 | 2,638,858 | | ∞ | ∞ | | ∞ | 30,802 | 25,985 | | |
| `f2594d53a` | 1787800776 | 2 | 120,987 | 0 | 3.7 | 40 | 17 | 32 | 20 | 18 | 9.3 | 182; 37 | 16,810 |
| `0ab8097` | 292328770 | 23 | 23,406 | 3,418,832 | | ∞ | ∞ | | ∞ | 74,842 | ∞ | | |
| `f2594d53a` | 1766580856 | 72 | 120,989 | 0 | 3.4 | 81 | 60 | 63 | 31 | 24 | 13 | 184; 40 | 16,754 |
| The same, with `--rules`, later | 1290438103 | 2 | 120,975 | 0 | 3.6 | 24 | 32 | 30 | 23 | 26 | 11 | 162; 43 | 20,926 |

In each run of `f2594d53a` an event took 104 bytes of log, and the leader 7,021 to 7,029 MiB. Within the plain runs' one
minute, `drift` was 1.28 to 1.40. The first version did worse than [before](full-runs.md#the-main-job), when it had
47,000 to 61,000 a second. We did not look for the cause.

## Failover

One run of each fault, at the full rate. Every call was answered, and there was no election without a fault. The host
was busy in three of the first four.

| `--faults` | Seed | Host | Pauses in commits | Slow seconds | Bystanders' p99 in the worst round |
|---|--:|--:|---|--:|--:|
| `kill` | 139627431 | 222 | 50, 76, 56, 53, 80 | 2 | 141 |
| `pause` | 1703005575 | 75 | 692, 625, 678, 631, 634 | 3 | 1,017 |
| `planned` | 730206027 | 121 | 44, 47, 31, 45, 29 | 0 | 53 |
| `partition` | 1173076109 | 104 | 677, 716, 627, 676, 655 | 6 | 1,586 |
| `leader_link`, with `--times 1` | 1084997649 | 68 | 230 | 23 | 9,667 |
| `front_link`, in the same run | | | 37 | 12 | 1,814 |

**A leader's slow link misses by far, and not only on a starved host.** From the fault's fifth second on the p99 was
9,961, after a calm 172. With a follower's it was 82, after a calm 78, which meets the target. The last three rows pass
through the driver's proxies. The driver then takes 12 to 13 cores, where it otherwise takes 6 or 7, and the calm p99 is
several times the usual one. So this run cannot tell the store's part from the machine's. The benchmark does not report
when a voter was named slow.

## Storms

One run each. Every call was answered, and the host took under 2 s.

| | Seed | All answered, s | Attempts a sale | Bystanders' p99 before; during | Slowdown |
|---|--:|--:|--:|--:|--:|
| `storm` | 1822178147 | 0.382 | 1 | 6.2; 35 | 5.6 |
| `storm --rules` | 178268792 | 0.273 | 1 | 5.4; 51 | 9.4 |
| `storm --returns 500` | 163191211 | 0.480 | 1 | 6.2; 36 | 5.7 |
| `storm --stock` | 59068736 | 0.335 | 1 | 5.2; 68 | 13 |
| `storm --pick`: 20,000 seats in 5,704 sales | 374966135 | 0.594 | | 5.3; 51 | 9.6 |
| `storm-plain` | 2142924496 | 2.64 | 1.67 | 6.0; 73 | 12 |

## Recovery and interfaces

After [a first try of each](#runs-with-no-figures) there was time for only one, so **the two ran side by side:**
`recovery` on cores 0 to 15, and `interfaces` on the rest. They shared the disk, which may have slowed either. Each took
14 minutes, and the host 4 s.

`recovery`, with seed 1358997994, had 100 million events in 7,122 MiB.

| Step | Seconds | Events a second | Target |
|---|--:|--:|--:|
| A plain start | 2.3 | | |
| The audit after an upgrade | 24 | 4,237,698 | 8 million |
| The audit after a dispute | 76 | 1,310,585 | 8 million |
| The rest of it, after a kill at 46 s | 33 | | |
| A backup | 151 | | |
| A restore until it serves, of which the command took 38 s | 116 | 865,222 | 4 million |

The audit resumes at little cost. The log was written in 115 s, and 257 more passed before the first timed step. We did
not look into what took them, but they may be why the first try ran out of time.

`interfaces --seconds 1 --warm-up 1` had seed 1176328946, and answered every call. **Its trials last 5 s by default,**
which does not fit into 15 minutes. The inputs had their full sizes. The large ones' waits rest on a few calls, so their
p99 is only the longest. Each cell has the calls a second, and then the p50 and the p99.

| Operation | Java | Python | TypeScript | HTTP | UmaDB |
|---|--:|--:|--:|--:|--:|
| `append`, small | 14,094; 3.3 / 10 | 4,322; 5.3 / 18 | 2,924; 5.4 / 22 | 8,001; 3.7 / 7.1 | 7,265; 4.9 / 9.8 |
| `decide`, small | 11,182; 2.6 / 4.5 | 526; 7.4 / 21 | 590; 4.5 / 11 | 463; 3.9 / 9.2 | 1,295; 4.7 / 13 |
| `read`, small | 16,833; 0.9 / 4.7 | 2,034; 4.8 / 17 | 2,835; 3.8 / 32 | 17,186; 1.1 / 4.2 | 18,068; 1.0 / 2.7 |
| `subscribe`, small | 16,094; 0.7 / 2.0 | 1,661; 2.8 / 6.6 | 1,394; 3.1 / 11 | 8,416; 1.4 / 6.6 | 21,932; 0.7 / 1.6 |
| `by-time`, small | 18,523; 1.0 / 5.8 | 1,799; 4.3 / 13 | 2,492; 3.4 / 18 | 17,270; 1.3 / 4.7 |  |
| `follow`, small | 13,653; 3.9 / 7.8 | 3,635; 5.5 / 9.9 | 3,345; 6.3 / 41 | 11,046; 4.6 / 8.8 | 9,552; 4.9 / 7.8 |
| `charge`, small | 15,505; 2.7 / 6.7 | 4,070; 8.0 / 45 | 2,822; 4.8 / 12 | 13,585; 3.2 / 5.3 |  |
| `sum`, small | 20,918; 1.2 / 3.0 | 5,900; 3.2 / 8.9 | 3,531; 3.9 / 13 | 19,077; 1.2 / 3.8 |  |
| `follow-up`, small | 15,388; 2.9 / 9.2 | 4,084; 4.6 / 8.1 | 2,982; 5.2 / 14 | 12,124; 3.4 / 8.1 |  |
| `balances`, small | 9,195; 2.3 / 6.3 | 1,979; 4.0 / 11 | 1,941; 4.0 / 14 | 6,928; 2.0 / 5.7 |  |
| `pick`, small | 6,362; 3.6 / 7.7 | 4,518; 5.3 / 9.9 | 3,231; 6.4 / 51 | 9,704; 4.2 / 7.3 |  |
| `append`, large | 407; 9.6 / 31 | 235; 23 / 63 | 281; 23 / 63 | 363; 20 / 41 | 433; 12 / 22 |
| `decide`, large | 90; 39 / 43 | 22; 84 / 153 | 17; 65 / 119 | 60; 93 / 130 | 138; 46 / 71 |
| `read`, large | 101; 47 / 61 | 18; 167 / 358 | 20; 132 / 229 | 68; 113 / 157 | 82; 50 / 72 |
| `subscribe`, large | 62; 28 / 42 | 15; 122 / 184 | 16; 74 / 99 | 60; 98 / 124 | 168; 50 / 66 |
| `by-time`, large | 224; 18 / 36 | 34; 145 / 316 | 38; 50 / 213 | 142; 43 / 109 |  |
| `follow`, large | 274; 14 / 22 | 108; 38 / 65 | 163; 28 / 65 | 177; 29 / 46 | 297; 16 / 25 |
| `charge`, large | 317; 12 / 24 | 222; 50 / 103 | 294; 30 / 78 | 322; 24 / 39 |  |
| `sum`, large | 2,474; 1.1 / 5.5 | 1,546; 3.1 / 11 | 1,419; 3.4 / 13 | 3,946; 1.5 / 7.8 |  |
| `follow-up`, large | 282; 17 / 29 | 191; 29 / 67 | 183; 29 / 74 | 219; 37 / 64 |  |
| `balances`, large | 26; 195 / 221 | 12; 242 / 385 | 15; 230 / 354 | 15; 263 / 361 |  |
| `pick`, large | 718; 5.5 / 15 | 668; 8.3 / 45 | 666; 8.5 / 31 | 798; 6.8 / 15 |  |

| Events a second | `export` | `import` | `backup` | `restore` |
|---|--:|--:|--:|--:|
| Small | 41,214 | 79,654 | 91,337 | 178,704 |
| Large | 22,280 | 106,283 | 36,358 | 128,286 |

**The worst gap is the small `decide` over HTTP, 24 times slower than through Java.** Python and TypeScript are 21 and
19 times slower. It was the worst [at a small scale](interfaces.md) too. The likely cause, which was not measured, is
still that only the Java client groups the decisions that contend. The gap is not closed.

## Runs with no figures

| `bench` | Seed | Host | What happened |
|---|--:|--:|---|
| `onsale --rate 500000` | Not kept | 9 | **It collapsed,** and our limit of 420 s ended it before its audit. In the last minute of its load the progress lines had 23,000 to 46,000 commits and 200,000 to 380,000 refusals a second. Buyers waited 42 to 52 s, nearly all of it before the driver made the call. Subscribers lagged by 109 to 251 ms. |
| `interfaces --seconds 2 --warm-up 1` | Not kept | 223 | Our limit of 870 s ended it in the backup of the large inputs. It had gone on past three of its four audits. |
| `recovery` | 906516548 | 64 | Our limit of 480 s ended it in the audit after a dispute. It had used 6 cores on average, and its progress lines have no times. |

The earlier overloads lasted 30 s, and this one had the default of 60. The driver's lateness suggests that the load
itself was what collapsed, but we took no profile. Our guesses at the length of the other two were too short, and cost
23 minutes.

There was no time for `onsale --rate 250000`, `spread`, `catchup`, slow processors and freezes, `consumers`, expiry,
`overload`, `views`, the other stores, ten minutes of `onsale`, or a billion events in `recovery`.

## Figures that left the manual

| What | Where it is |
|---|---|
| The aged log, overloads, `spread`, `catchup`, and slow processors and freezes | [Where the time goes](where-the-time-goes.md) |
| `2f8ca06c`, expiry, `consumers` and `overload` | [Full runs](full-runs.md) |
| `d09e3105` and `e82adefd` on an empty log | [The cost of the fixes](cost-of-the-fixes.md), and [of format 6](cost-of-format-6.md) |
| `storm-plain --moving` | [The moving storm](moving-storm.md) |
| Other stores, `fleet` and `views` | [Figures at the fronts](figures-at-the-fronts.md) |
| Separate machines | [The on-sale](separate-machines-on-sale.md), and [catching up](five-voters-in-three-zones.md) |
| A majority that loses power at the peak | [The check at the peak](check-at-the-peak.md) |

One figure was nowhere else: in three runs of `onsale` on `e84062ee`, the leader took 7,022 to 7,034 MiB.
