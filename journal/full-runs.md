# Full runs against two earlier builds

Each series ran on a fresh virtual machine of 32 AMD EPYC hardware threads that ran nothing else. Every command is `./kestrel bench … --json` at its default length,
after `./kestrel train` where the build has it. Each build ran its own driver. Every run is here, in order, and each with figures passed its audit.
"Stolen" is how long all cores together waited for the host, from `/proc/stat`, in seconds. An `onsale` has about 5,800.

## The main job

Times are in ms. The first six runs are one series, and the next six another.

| Build | Seed | Stolen | Commits a second | Unanswered | Floor | p99: hot sale | Hot refusal | In the rush | Bystander | Subscriber | Bystanders' p50 | µs: all; leader | Bytes allocated |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `2f8ca06c` | 8855656 | 594 | 116,998 | 209,587 | 11.9 | ∞ | ∞ | ∞ | ∞ | 1,020 | 538 | 197; 68 | 30,742 |
| `7f8a45c2` | 1988054523 | 11 | 121,011 | 0 | 4.7 | 22.6 | 70.2 | 59.3 | 16.4 | 22.3 | 6.8 | 175; 47 | 14,256 |
| `2f8ca06c` | 1261130332 | 3 | 120,942 | 0 | 3.1 | 58.9 | 63.5 | 55.6 | 40.1 | 37.6 | 9.9 | 205; 64 | 26,131 |
| `7f8a45c2` | 1901127994 | 8 | 120,910 | 0 | 3.6 | 24.7 | 32.8 | 29.0 | 15.1 | 14.3 | 6.9 | 176; 47 | 14,304 |
| `2f8ca06c` | 255963071 | 52 | 120,880 | 0 | 4.0 | 89.0 | 83.9 | 58.7 | 51.0 | 39.7 | 10.2 | 204; 65 | 26,334 |
| `7f8a45c2` | 2128108208 | 11 | 120,956 | 0 | 3.6 | 49.9 | 73.1 | 64.2 | 19.5 | 19.2 | 6.7 | 174; 47 | 14,324 |
| `0ab8097` | 1634511637 | 39 | 48,830 | 2,719,850 | 1,965 | ∞ | ∞ | | ∞ | 36,143 | 26,116 | | |
| `71d7ab40` | 2073815525 | 47 | 120,918 | 0 | 3.8 | 29.7 | 50.1 | 42.4 | 17.7 | 17.6 | 7.5 | 178; 48 | 14,275 |
| `0ab8097` | 437327325 | 6 | 61,416 | 2,066,468 | 2.4 | ∞ | ∞ | | ∞ | 34,373 | 11,436 | | |
| `71d7ab40` | 2124716205 | 13 | 120,886 | 0 | 3.7 | 21.8 | 38.7 | 34.9 | 16.1 | 15.1 | 7.0 | 177; 47 | 14,334 |
| `0ab8097` | 1161406361 | 68 | 46,547 | 2,736,984 | 3.1 | ∞ | ∞ | | ∞ | 39,157 | 27,426 | | |
| `71d7ab40` | 82728714 | 18 | 120,929 | 0 | 4.2 | 20.7 | 31.6 | 28.1 | 16.9 | 17.1 | 7.0 | 177; 47 | 14,291 |

Against `2f8ca06c`, an append costs 14% less, and bystanders' p99 is under half. The worst group's p99 shows no gain: 33 to 73 ms against 63 and 89. The run in which
`2f8ca06c` collapsed had nearly nine times the stolen time of any other, so it compares with none. We did not look into the first version's floor of two seconds.

## Storms

One run each on `71d7ab40`, between the runs of the second series, with at most 1 s stolen. Every call was answered, and each code was used exactly as often as it may be.

| | Seed | All answered, s | Attempts a sale | Bystanders' p99 before; during, ms | Slowdown | The p99 of a "no", ms |
|---|--:|--:|--:|--:|--:|--:|
| `storm` | 195876441 | 0.282 | 1.0 | 5.3; 64.8 | 12.2 | 273 |
| `storm-plain` | 1798694015 | 2.675 | 1.12 | 5.3; 26.3 | 5.0 | 2,670 |
| `storm --rules` | 1561663192 | 0.204 | 1.0 | 4.2; 53.9 | 12.9 | 197 |
| `storm --stock` | 1525931886 | 0.241 | 1.0 | 4.5; 109 | 24.2 | 228 |
| `storm-plain --moving` | 555621176 | | | 5.2; 7.7 | 1.5 | 683 |

The crowd is answered sooner than on [`84173cb4`](figures-at-the-fronts.md#storms), which took 0.35 and 4.1 s. The bystanders' slowdown in `storm` is worse: it was 3.3, and 5.4 with rules.

## The third series

One run each on `7aa19acb`. The host took many cores during the first two, and there was no time to repeat them.

| | Seed | Stolen | Result |
|---|--:|--:|---|
| `onsale --expiry` | | 1,728 in 134 s | **No figures.** It ended with "A hold of the burst could not be placed", as the client refused it for overload. Buyers had waited 25 s. In its last 20 s it had 30,000 commits and 100,000 refusals a second, at a p99 of 127 to 197 ms. |
| `consumers` | | 1,060 in 281 s | **No figures.** Our own limit of 280 s ended it, and we did not keep how far it had come. |
| `spread --rate 300000` | 1623121345 | 3 | 291,222 commits a second for 30 s, all answered. p50 16 ms, p99 283. 86 µs a purchase, 30 of them on the leader. |
| `onsale --rules` | 1729326992 | 3 | 120,843 a second, all answered. Floor 3.9 ms. p99: hot sale 17.3, hot refusal 12.3, in the rush 14.0, bystander 13.3, subscriber 13.7. p50 6.3. 157 µs. |
| `failover --faults kill` | 1772717803 | 3 | 120,551 a second, all answered. Gaps of 41, 37, 45, 32 and 32 ms, one slow second, and a p99 of 55 ms. No election without a fault. |

We suspect the host in both failures, but have not shown it. The refusals in `--expiry` went on after the waits had fallen, which deserves a look of its own.

The search of `spread --peers` did not fit the time, so one rate stands in for it. `fleet`, `onsale --rate 250000` and the other faults of `failover` were not run.

## Expiry and consumers, again

Once each on `0b8cd05e`, with passing audits and every call answered.

| Scenario | Seed | Stolen, s | Result |
|---|---|--:|---|
| `onsale --expiry` | 496740599 | 4 | 44,500 expiries a second, with a lag p99 of 47 ms. 500,000 due together ended in 11 s, with a slowdown of 0.91. |
| `consumers` | 1773599530 | 222 | Lag p99 36 ms; slowdown **1.26**; 4.5 million messages, none handled twice |

## Consumers, expiry, the aged log, overload and catch-up

One series on `1bd8f769`, in this order. Every audit passed, and no call went unanswered. `failover` and `onsale --rate 250000` did not fit the time.

| Scenario | Seed | Stolen | Result |
|---|--:|--:|---|
| `consumers` | 1840560224 | 94 | Lag p99 32 ms. Buyers' p99 20.3 ms alone and 25.3 beside: **1.25**. 4.7 million messages, one handled twice. |
| `onsale --expiry --rate 135000` | 585680084 | 16 | 50,097 expiries and 88,691 buyers' commits a second. Lag p99 66 ms. The burst took 13 s; slowdown 0.95. p99: bystander 24, worst group 64. |
| `consumers` | 1761761114 | 10 | Lag p99 22 ms. 12.8 and 19.1: **1.48**. 4.4 million, none twice. |
| `onsale --expiry --rate 135000` | 211698150 | 208 | 50,103 and 88,660 a second. Lag p99 246 ms. The burst took 16 s; slowdown 0.53. p99: 39 and 63. |
| `consumers` | 312891327 | 20 | Lag p99 25 ms. 13.0 and 20.0: **1.53**. 4.5 million, none twice. |
| `history --aged` | 740071616 | 249 in 572 s, with the model's making | 89,461 commits in the first second, then 122,359 a second. p99 **3,998 ms** in the first 5 s. After them **9,249** for the worst group, and 4,456 for bystanders, against 21 on an empty log: **212**. 0.60 disk reads and 201 µs an append. The killed voter could vote after 4.8 s, and was ready after 23. |
| `overload --pin 0-3/4-7/8-11`, under `taskset -c 12-31` | 451384613 | 2 | Peak 185,871 a second, and 142,373 for the survivors. Shares 0.98 and 0.93. Recovery in 2 s, but **none after the kill** while it was watched. 9.8 million refusals with a time to retry. |
| `catchup` | 874167961 | 27 | 28 million events behind, and ready after 43 s: **867,000** a second. p99 18 ms before and 39 during: **2.16**. Longest gap 31 ms. |

**A noisy host flatters a slowdown.** `consumers` had its best ratios, 1.25 and 1.26, when most was stolen, so 1.5 is the figure to believe. Expiry's 0.53 is no gain either.

**What consumers cost.** In the two quiet runs the voters went from 13.6 and 13.7 cores to 15.9 and 16.4, which is 42 and 49 µs a message. Each took 0.7 to 1.3 cores more, so it is not
the leader's one thread alone. The leader deals messages as soon as it finds them, and each answer costs a round of heartbeats and a commit. We suspect that, but took no profile.
[Letting messages gather](consumers-cost.md) has not been tried at this size.

**The aged log** now carries the rate on one machine, where it carried 80,000 a second, but with waits of seconds. One run cannot tell the shared disk from the host.

**Overload after the kill** eases to half the peak of three voters, which is 65% of the survivors'. Their p99 never stayed under 44 ms, twice the calm one, for a whole second.

## Does the plain on-sale pay for the features?

`adb63f2d` is the build before the checkout and services features. The two ran alternately, every audit passed, and every call was answered.

| Build | Seed | Stolen | Commits a second | Floor | p99: hot sale | Hot refusal | In the rush | Bystander | Subscriber | Bystanders' p50 | µs: all; leader | Bytes allocated |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `adb63f2d` | 1500534704 | 11 | 121,042 | 9.2 | 45.6 | 31.1 | 34.9 | 47.0 | 30.8 | 8.0 | 187; 48 | 14,243 |
| `e84062ee` | 984480903 | 92 | 120,974 | 3.6 | 117 | 157 | 134 | 64.4 | 40.6 | 8.7 | 176; 47 | 14,173 |
| `adb63f2d` | 330744144 | 10 | 121,027 | 5.4 | 50.2 | 36.5 | 36.4 | 22.0 | 18.8 | 7.7 | 183; 47 | 14,239 |
| `e84062ee` | 104826672 | 6 | 121,041 | 3.3 | 25.4 | 20.3 | 21.3 | 15.0 | 16.3 | 6.8 | 175; 46 | 14,235 |
| `adb63f2d` | 445197074 | 107 | 120,925 | 4.8 | 77.4 | 96.9 | 86.9 | 31.9 | 27.2 | 9.3 | 186; 48 | 14,223 |
| `e84062ee` | 1880256370 | 3 | 120,931 | 4.4 | 24.4 | 48.9 | 44.3 | 17.3 | 23.0 | 6.7 | 174; 46 | 14,229 |

An append costs 6% less and allocates the same. An event takes 104.3 bytes of log, where it took 103.5. Other work lies between the builds, and each ran its own driver, so this is the net
change, and not the features' own cost. The tails overlap, and the worst run is the newer build's. Each build was slowest when most was stolen.

## Storms, again

One run each on `c5f060d9`, with at most 1 s stolen. Every audit passed, and every call was answered. [Three more](moving-storm.md) of each plain storm ran just before.

| | Seed | All answered, s | Attempts a sale | Bystanders' p99 before; during, ms | Slowdown | The p99 of a "no", ms |
|---|--:|--:|--:|--:|--:|--:|
| `storm` | 754330544 | 0.32 | 1.0 | 5.9; 48.8 | 8.2 | 313 |
| `storm-plain` | 2094012995 | 2.40 | 1.43 | 4.9; 27.2 | 5.5 | 2,396 |
| `storm-plain --moving` | 736391031 | | | 5.7; 9.4 | 1.6 | 160 |

A plain sale takes more attempts than the 1.12 of `71d7ab40`, though still under the target of 3.

`spread --peers` did not run. It always searches for Kestrel's rate first and cannot time one store alone, and we estimate 25 minutes for all four, where a run could have 15.
`spread`, `failover`, `storm --returns`, `onsale --rate 250000` and `onsale --seconds 600` did not fit the time.
