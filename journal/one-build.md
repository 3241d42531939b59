# One build in every scenario

[Performance](../docs/performance.md) had grown into a table of a dozen builds, which described none of them. So
`f2594d53a` was measured alone, in as many scenarios as fitted into two hours. Every run is here, the failed ones too.

There were three series, each on a fresh virtual machine of 32 AMD EPYC hardware threads and 128 GiB that ran nothing
else. Each build ran its own load and client, after `./kestrel train` where it has that. No run could last over 15
minutes, and each had a shorter limit of ours, so that it could not cost the others their time. "Host" is the seconds that
all cores together waited for the host. Above about 100 the machine was starved. Waits are in ms, and ∞ means that over
1% of a group had no answer. Every run with figures passed its audit, and no audit failed.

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

The one `slowdown` is that of the worst run. `d94fff9e` had 122, 104 and 74 ms, so three runs show no difference from it.

## Failover

One run of each fault, at the full rate. Every call was answered, and there was no election without a fault. The host was
busy in three of the first four.

| `--faults` | Seed | Host | Pauses in commits | Slow seconds | Bystanders' p99 in the worst round |
|---|--:|--:|---|--:|--:|
| `kill` | 139627431 | 222 | 50, 76, 56, 53, 80 | 2 | 141 |
| `pause` | 1703005575 | 75 | 692, 625, 678, 631, 634 | 3 | 1,017 |
| `planned` | 730206027 | 121 | 44, 47, 31, 45, 29 | 0 | 53 |
| `partition` | 1173076109 | 104 | 677, 716, 627, 676, 655 | 6 | 1,586 |
| `leader_link`, with `--times 1` | 1084997649 | 68 | 230 | 23 | 9,667 |
| `front_link`, in the same run | | | 37 | 12 | 1,814 |

**A leader's slow link misses by far, and not only on a starved host.** From the fault's fifth second on the p99 was 9,961,
after a calm 172. With a follower's it was 82, after a calm 78, which meets the target. The last three rows pass through
the driver's proxies. The driver then takes 12 to 13 cores, where it otherwise takes 6 or 7, and the calm p99 is several
times the usual one. So this run cannot tell the store's part from the machine's. The benchmark does not report when a
voter was named slow.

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

## Runs with no figures

| `bench` | Seed | Host | What happened |
|---|--:|--:|---|
| `onsale --rate 500000` | Not kept | 9 | **It collapsed,** and our limit of 420 s ended it before its audit. In the last minute of its load the progress lines had 23,000 to 46,000 commits and 200,000 to 380,000 refusals a second. Buyers waited 42 to 52 s, nearly all of it before the driver made the call. Subscribers lagged by 109 to 251 ms. |
| `interfaces --seconds 2 --warm-up 1` | Not kept | 223 | Our limit of 870 s ended it in the backup of the large inputs. It had gone on past three of its four audits. |
| `recovery` | 906516548 | 64 | Our limit of 480 s ended it in the audit after a dispute. It had used 6 cores on average, and its progress lines have no times. |

The earlier overloads lasted 30 s, and this one had the default of 60. The driver's lateness suggests that the load itself
was what collapsed, but we took no profile. Our guesses at the length of the other two were too short, and cost 23 minutes.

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
