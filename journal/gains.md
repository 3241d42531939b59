# What each gain was worth

The steps in [tail-latency](tail-latency.md) and [client-cost](client-cost.md) were mostly chosen on single runs. Here ten of them are timed against
their parents and against [the first version](first-version.md), `0ab8097`, on the on-sale and on `spread`.

**Together they show clearly. Alone, four are outside the noise, two perhaps, and four are not.** That holds for 8 cores and a sixth of the
full rate, which `0ab8097` carries too. The steps were made for 32 cores, and were not timed one by one there.

## How

Three voters and the load shared a virtual machine with 8 cores. The builds of each table ran in turn on one machine, three times round, with seeds 1 to 3.
Compare only within a table. Each cell has the three runs in order; cores are for each 100,000 commits a second, and waits are in ms. Every audit passed.
Each build brings its own driver and JVM flags. One run of `0ab8097` could not start, because its port was taken, and was made after the others.

A difference counts here if all three runs of one build beat all three of the other. Equal builds do that one time in ten, and we compare
many figures, so one such difference alone is weak evidence. The p99s are the weakest: `61dc636` is worse than `acb9079` by this rule on one shape, and better on the other.
Ratios are of the means.

## The verdicts

| Step | On the on-sale | On `spread` | A gain? |
|---|---|---|---|
| `acb9079` the client's transport | The driver takes 15% less | 9% less | Yes |
| `e3f0af9` no decoding | 5% fewer cores; bystanders' p99 falls to under a third, and subscribers' to about half | Nothing; it has no subscribers | Yes |
| `ebbd15f` flush on one thread | Bystanders' p99 falls to under half. In the long runs it does not, and hot sales are **worse**. | The p99 falls to a fifth | Yes |
| `bc2a18d` fewer hand-offs | Bystanders' and subscribers' p99 fall to a third | Nothing | Yes, on one shape |
| `469e7a1` napping loops | Nothing clear | The driver takes 10% less | Perhaps |
| `d453b00` spinning lock | Nothing | Nothing at 50,000. At 90,000 the p50 falls to a third, and the p99 is unclear. | Perhaps |
| `d423294` buyers on the event loops | Bystanders' p99 is **worse** | Nothing | No |
| `d03daf7` names hashed early | Bystanders' p99 is **worse** | Nothing | No |
| `f36e60e` stubs | Nothing, in the long runs either | 5% **more** cores, as [expected](index-stubs.md) of new tags | No |
| `7b8af8d` JIT flags, rehearsal | Nothing clear | The p99 is **worse** | No |
| All, from `0ab8097` to `a2e59f7` | The p99s fall to between a seventh and a third, and the driver takes 40% less. In all 12% fewer cores, which is outside the noise on only one of two machines. | The p99 falls to an eighth; 11% fewer cores | Yes |

"No" means not at this size. The serial step is nearly idle at 20,000 a second, so hashing early has nothing to relieve. The long runs hold about 4 million
appends, and the drift that stubs removed was seen after 12 million. The rehearsal changes the benchmark and not the store.

## The on-sale

`bench onsale --no-floor --scale 0.17 --warm-up 30 --seconds 20`, which fills 4.3 to 6.2 of the cores. Every run committed 20,576 to 20,774 a second and answered
every call. A named step's parent is the row above it.

| First machine | Cores: all | Driver | p99: hot sales | Hot refusals | Bystanders | Subscribers |
|---|---|---|---|---|---|---|
| `0ab8097` | 29.7, 30.0, 29.1 | 8.6, 8.8, 8.6 | 65, 81, 111 | 77, 339, 145 | 156, 272, 264 | 67, 124, 132 |
| `7a1f4ac` | 28.5, 28.6, 28.9 | 7.4, 7.4, 7.6 | 79, 85, 114 | 82, 72, 132 | 204, 140, 103 | 31, 42, 33 |
| `d423294` buyers on the event loops | 28.3, 29.4, 30.2 | 7.4, 7.2, 7.6 | 88, 90, 70 | 96, 96, 69 | 239, 355, 264 | 45, 112, 42 |
| `acb9079` the client's transport | 29.6, 28.3, 28.7 | 6.6, 6.1, 6.2 | 44, 127, 106 | 57, 54, 105 | 115, 169, 117 | 39, 38, 37 |
| `61dc636` | 28.4, 29.4, 28.6 | 6.1, 6.3, 5.7 | 56, 75, 280 | 27, 52, 338 | 318, 220, 244 | 43, 43, 64 |
| `e3f0af9` no decoding | 27.5, 27.3, 27.4 | 6.3, 6.2, 6.0 | 70, 31, 84 | 30, 33, 59 | 55, 76, 86 | 26, 23, 30 |
| `d03daf7` names hashed early | 25.1, 27.8, 27.4 | 6.1, 6.3, 6.1 | 39, 42, 91 | 26, 35, 67 | 112, 189, 154 | 19, 37, 35 |
| `a2e59f7` | 25.7, 29.0, 23.9 | 5.0, 6.0, 4.5 | 14, 47, 20 | 43, 25, 10 | 51, 60, 104 | 15, 17, 36 |

| Second machine | Cores: all | Driver | p99: hot sales | Hot refusals | Bystanders | Subscribers |
|---|---|---|---|---|---|---|
| `0ab8097` | 27.7, 27.6, 26.7 | 7.6, 7.4, 7.2 | 35, 122, 81 | 99, 71, 87 | 123, 116, 283 | 165, 66, 107 |
| `5fd269f` | 25.5, 26.5, 25.8 | 5.8, 6.1, 5.9 | 57, 42, 54 | 38, 55, 50 | 81, 86, 158 | 20, 25, 26 |
| `ebbd15f` flush on one thread | 25.8, 24.4, 25.7 | 6.1, 5.6, 5.8 | 54, 19, 38 | 42, 15, 35 | 38, 48, 38 | 21, 16, 17 |
| `f36e60e` stubs | 26.0, 25.9, 24.9 | 5.9, 5.9, 5.5 | 36, 37, 25 | 27, 55, 12 | 37, 54, 79 | 17, 22, 22 |
| `469e7a1` napping loops | 22.0, 26.3, 23.4 | 4.3, 5.6, 4.8 | 22, 55, 19 | 15, 56, 12 | 68, 131, 89 | 20, 47, 36 |
| `bc2a18d` fewer hand-offs | 26.0, 22.2, 24.1 | 5.4, 4.5, 4.8 | 30, 96, 24 | 25, 18, 21 | 22, 37, 37 | 12, 12, 13 |
| `7b8af8d` JIT flags, rehearsal | 21.5, 26.7, 27.0 | 4.2, 5.2, 5.4 | 16, 16, 31 | 12, 15, 29 | 14, 56, 134 | 10, 17, 31 |
| `1b76eaf` | 23.3, 23.2, 25.5 | 4.5, 4.4, 4.9 | 15, 14, 16 | 10, 11, 13 | 106, 29, 53 | 29, 14, 13 |
| `d453b00` spinning lock | 22.8, 21.8, 25.1 | 4.5, 4.2, 4.7 | 10, 16, 14 | 10, 11, 15 | 24, 40, 159 | 12, 14, 29 |
| `a2e59f7` | 20.7, 27.1, 24.0 | 3.8, 5.1, 4.7 | 9, 21, 17 | 9, 19, 10 | 44, 73, 41 | 21, 27, 15 |

With `--seconds 180`, so that the index is flushed more often. The host took 4 to 12% of the machine's time in the second and third runs of the last two
rows, so their tails say little.

| Long runs | Cores: all | Driver | p99: hot sales | Hot refusals | Bystanders | Subscribers |
|---|---|---|---|---|---|---|
| `5fd269f` | 26.4, 26.1, 26.4 | 6.0, 6.0, 6.0 | 80, 47, 80 | 233, 151, 293 | 53, 55, 66 | 18, 18, 21 |
| `ebbd15f` flush on one thread | 26.8, 25.1, 26.4 | 6.0, 5.6, 5.8 | 210, 136, 122 | 249, 179, 119 | 53, 113, 68 | 21, 41, 25 |
| `f36e60e` stubs | 26.5, 26.1, 25.7 | 5.9, 5.6, 5.7 | 63, 158, 146 | 65, 525, 266 | 57, 95, 116 | 20, 33, 44 |

With `--scale 0.25` and 20 s. Every run committed at least 30,361 a second and answered every call.

| A heavier load | Cores: all | Driver | p99: hot sales | Hot refusals | Bystanders | Subscribers |
|---|---|---|---|---|---|---|
| `0ab8097` | 20.5, 20.7, 21.2 | 6.2, 6.6, 6.9 | 205, 130, 594 | 260, 213, 909 | 386, 588, 513 | 215, 826, 268 |
| `7a1f4ac` | 19.9, 19.7, 20.9 | 5.4, 5.0, 5.7 | 169, 175, 89 | 185, 259, 120 | 238; 1,785; 313 | 65, 92, 67 |
| `d03daf7` | 20.7, 19.7, 19.7 | 5.0, 4.7, 4.7 | 111, 95, 69 | 132, 125, 54 | 191, 356, 116 | 59, 52, 37 |
| `f36e60e` | 19.9, 20.0, 19.1 | 4.7, 4.6, 4.5 | 49, 244, 158 | 79, 351, 260 | 66, 191, 112 | 26, 55, 27 |
| `7b8af8d` | 20.3, 20.2, 20.1 | 4.5, 4.4, 4.4 | 57, 102, 140 | 55, 137, 156 | 149, 116, 85 | 57, 34, 26 |
| `a2e59f7` | 19.4, 20.4, 20.1 | 4.2, 4.5, 4.4 | 49, 28, 135 | 30, 31, 194 | 211, 208, 151 | 35, 51, 56 |

## Another shape

`bench spread --rate 50000 --warm-up 20 --seconds 15`: 32 clients, evenly drawn tags and no subscribers. Every run committed 48,647 to 48,868 a second, as some
buyers find their seat sold, and answered every call.

| Build | Cores: all | Driver | p50 | p99 |
|---|---|---|---|---|
| `0ab8097` | 12.2, 12.5, 12.1 | 3.4, 3.5, 3.8 | 14, 10, 43 | 304, 334, 606 |
| `7a1f4ac` | 12.3, 14.6, 12.1 | 3.2, 3.1, 3.0 | 4, 54, 11 | 250, 998, 332 |
| `d423294` buyers on the event loops | 12.6, 12.3, 11.8 | 3.0, 2.9, 2.9 | 4, 7, 5 | 561, 423, 551 |
| `acb9079` the client's transport | 12.5, 12.1, 12.0 | 2.8, 2.6, 2.6 | 4, 8, 5 | 329, 458, 294 |
| `61dc636` | 12.2, 11.8, 11.9 | 2.6, 2.4, 2.4 | 4, 4, 4 | 138, 185, 138 |
| `e3f0af9` no decoding | 11.4, 11.7, 12.1 | 2.5, 2.5, 2.6 | 3, 3, 5 | 124, 180, 246 |
| `d03daf7` names hashed early | 12.2, 11.5, 12.2 | 2.7, 2.6, 2.6 | 6, 3, 7 | 686, 219, 321 |
| `5fd269f` | 11.8, 12.4, 12.5 | 2.6, 2.8, 2.7 | 4, 4, 6 | 403, 513, 247 |
| `ebbd15f` flush on one thread | 12.0, 11.8, 12.0 | 2.6, 2.6, 2.5 | 4, 4, 7 | 126, 51, 63 |
| `f36e60e` stubs | 12.5, 12.5, 12.7 | 2.6, 2.5, 2.5 | 4, 6, 11 | 54, 94, 177 |
| `469e7a1` napping loops | 10.4, 12.2, 12.0 | 2.0, 2.4, 2.4 | 5, 7, 7 | 50, 61, 77 |
| `bc2a18d` fewer hand-offs | 10.5, 11.4, 12.2 | 2.0, 2.2, 2.4 | 5, 6, 7 | 30, 52, 84 |
| `7b8af8d` JIT flags, rehearsal | 11.7, 11.8, 12.2 | 2.2, 2.2, 2.4 | 6, 6, 16 | 221, 111, 150 |
| `1b76eaf` | 10.9, 12.1, 11.9 | 1.8, 2.3, 2.2 | 6, 7, 7 | 134, 68, 131 |
| `d453b00` spinning lock | 12.5, 10.9, 11.8 | 2.4, 1.9, 2.2 | 7, 6, 9 | 100, 138, 106 |
| `a2e59f7` | 10.2, 11.5, 11.1 | 1.8, 2.1, 2.0 | 5, 6, 6 | 32, 57, 73 |

At `--rate 90000` the machine is full. A trial is cut short when a second's worth of purchases is waiting.

| Build | Committed a second | No answer | p50 | p99 | Cut short |
|---|---|---|---|---|---|
| `0ab8097` | 69,865; 80,326; 72,996 | 0, 0, 0 | 508, 241, 467 | 1,823; 2,714; 2,020 | 3 |
| `d03daf7` | 64,721; 87,725; 87,047 | 2,651; 2,414; 0 | 592, 38, 33 | 3,105; 1,054; 487 | 1 |
| `1b76eaf` | 86,981; 87,254; 88,392 | 0, 0, 0 | 120, 53, 51 | 973, 263, 291 | 0 |
| `d453b00` spinning lock | 87,785; 85,545; 87,523 | 0, 0, 0 | 37, 21, 14 | 223, 497, 220 | 0 |
| `a2e59f7` | 86,535; 74,230; 87,136 | 0; 7,641; 0 | 44, 528, 20 | 604, infinite, 361 | 1 |

## Wrong guesses

- **That a smaller machine at a smaller rate would show the same ladder.** On 32 cores `0ab8097` collapses; on 8, at a quarter of the rate, it answers every call.
- **That processor time would be the steady figure.** It was until the loops began to nap. Since then one build has taken 20.7 and 27.1 cores on the same machine,
  a wider range than any one step's gain.
