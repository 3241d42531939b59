# Timing every interface

Only the Java client had been timed. `./kestrel bench interfaces` puts the same calls through all five interfaces, so
that the worst gap can be closed first. [The manual](../lab/harness/BENCHMARKS.md#interfaces) says what it runs.

## Choices

None of the options that were left was built, so none has numbers.

- **The harness draws every input and checks every answer.** A driver only makes calls and notes when each ended. The
  other way, a load and a checker in each language, would be three copies that could drift apart. The price is that
  calls go out in batches of about a second, and the end of each batch has idle callers, which lowers every rate a little.
- **Rates come from a closed loop, and waits from an open one.** A closed loop's waits are only its callers divided by its
  rate. A search for each cell's highest open-loop rate, as in `spread`, would take hours for 50 cells.
- **All interfaces are timed at one rate,** half that of the slowest, so that their waits can be compared. They say
  nothing of how a fast interface behaves near its own limit.
- **The drivers of the client scenarios were not reused.** They take a line of JSON for each call, so the pipe would be in
  every wait. Their installation is shared, in `ClientBuilds`, and is skipped while the sources are unchanged, since a
  second `npm ci` would delete the packages from under a test that runs at the same time.
- **A decision's event has a digest of data only.** The first draft included positions, which Python's facts do not have.

## One run, on two busy cores

    ./kestrel bench interfaces --scale 0.25 --warm-up 0 --seconds 1 --seed 579472653

**It ran on two busy cores:** three voters and every driver shared them with a test suite, on a machine whose load
average was about 150. Each trial had one second, after one batch of warm-up. At this scale a large append has 25 events
and a large history 500. The audit passed, and every call was answered.

The table shows that the benchmark works, and little about Kestrel. Java's large `follow` came out 2.7 times as fast as
its large `append`, which is a part of it, so noise and cold code are worth at least that factor. Most p99s rest on too
few calls to be more than the longest wait, and the commands' rates include the start of a JVM on logs that take seconds
to copy. No run has been made at full scale, so the manual's time and disk for one are estimates.

| Operation, input and interface | perSecond | timesSlower |   p50Ms |   p99Ms | timedCalls | unanswered |
| ------------------------------ | --------: | ----------: | ------: | ------: | ---------: | ---------: |
| append small Java              |     3,015 |           1 |    8.93 |    36.1 |        305 |            |
| append small Python            |     1,398 |        2.16 |    12.1 |    36.8 |        305 |            |
| append small TypeScript        |       734 |        4.11 |    20.9 |    90.6 |        305 |            |
| append small HTTP              |       611 |        4.94 |    19.1 |    75.2 |        305 |            |
| append small UmaDB             |       748 |        4.03 |    16.3 |    40.9 |        305 |            |
| decide small Java              |     1,492 |           1 |    9.94 |     125 |         73 |            |
| decide small Python            |       360 |        4.15 |    15.8 |    38.1 |         73 |            |
| decide small TypeScript        |       335 |        4.45 |    15.4 |    31.8 |         73 |            |
| decide small HTTP              |       146 |        10.2 |    18.9 |    50.5 |         73 |            |
| decide small UmaDB             |       292 |        5.11 |    18.3 |    47.3 |         73 |            |
| read small Java                |     3,038 |        1.05 |    5.97 |     116 |        760 |            |
| read small Python              |     1,520 |        2.09 |    3.38 |    23.2 |        760 |            |
| read small TypeScript          |     1,745 |        1.82 |    3.10 |    29.1 |        760 |            |
| read small HTTP                |     1,724 |        1.84 |    13.8 |    81.3 |        760 |            |
| read small UmaDB               |     3,176 |           1 |    7.64 |    22.3 |        760 |            |
| subscribe small Java           |       741 |        3.67 |    5.58 |    36.5 |        172 |            |
| subscribe small Python         |       376 |        7.22 |    4.22 |    13.5 |        172 |            |
| subscribe small TypeScript     |       493 |        5.51 |    8.96 |    34.9 |        172 |            |
| subscribe small HTTP           |       345 |        7.88 |    15.1 |    43.0 |        172 |            |
| subscribe small UmaDB          |     2,715 |           1 |    2.67 |    16.4 |        172 |            |
| follow small Java              |     3,276 |           1 |    9.92 |    48.7 |        243 |            |
| follow small Python            |       486 |        6.74 |    53.1 |     177 |        243 |            |
| follow small TypeScript        |     2,232 |        1.47 |    12.3 |    65.9 |        243 |            |
| follow small HTTP              |     1,538 |        2.13 |    13.5 |    38.3 |        243 |            |
| follow small UmaDB             |     2,852 |        1.15 |    10.3 |    25.0 |        243 |            |
| export small                   |    12,033 |        1.54 | unknown | unknown |            |            |
| import small                   |     8,166 |        1.86 | unknown | unknown |            |            |
| backup small                   |    18,543 |           1 | unknown | unknown |            |            |
| restore small                  |    15,218 |           1 | unknown | unknown |            |            |
| append large Java              |       131 |        1.68 |    8.87 |    19.5 |         46 |            |
| append large Python            |       155 |        1.42 |    9.18 |    17.4 |         46 |            |
| append large TypeScript        |       221 |           1 |    14.5 |    57.0 |         46 |            |
| append large HTTP              |      92.6 |        2.38 |    14.8 |    33.2 |         46 |            |
| append large UmaDB             |       167 |        1.32 |    10.4 |    31.3 |         46 |            |
| decide large Java              |      96.1 |           1 |    27.1 |     143 |         16 |            |
| decide large Python            |      74.7 |        1.29 |    31.3 |    70.1 |         16 |            |
| decide large TypeScript        |      38.4 |        2.50 |    28.8 |    72.7 |         16 |            |
| decide large HTTP              |      32.2 |        2.98 |    55.2 |     110 |         16 |            |
| decide large UmaDB             |      58.3 |        1.65 |    31.4 |    70.7 |         16 |            |
| read large Java                |      71.3 |           1 |    17.3 |    29.3 |         12 |            |
| read large Python              |      46.5 |        1.53 |    16.6 |    37.6 |         12 |            |
| read large TypeScript          |      24.0 |        2.97 |    10.8 |    22.2 |         12 |            |
| read large HTTP                |      63.1 |        1.13 |    31.7 |     106 |         12 |            |
| read large UmaDB               |      69.5 |        1.03 |    9.92 |    23.6 |         12 |            |
| subscribe large Java           |       111 |        1.27 |    7.01 |    12.4 |         19 |            |
| subscribe large Python         |      77.0 |        1.84 |    15.2 |    27.6 |         19 |            |
| subscribe large TypeScript     |      48.6 |        2.92 |    26.5 |    90.9 |         19 |            |
| subscribe large HTTP           |      37.4 |        3.79 |    38.1 |    74.7 |         19 |            |
| subscribe large UmaDB          |       142 |           1 |    12.4 |    43.7 |         19 |            |
| follow large Java              |       360 |           1 |    6.61 |    29.6 |         74 |            |
| follow large Python            |       242 |        1.49 |    15.5 |    55.4 |         74 |            |
| follow large TypeScript        |       170 |        2.12 |    12.9 |    29.7 |         74 |            |
| follow large HTTP              |       147 |        2.44 |    18.6 |    51.7 |         74 |            |
| follow large UmaDB             |       264 |        1.37 |    7.61 |    18.0 |         74 |            |
| export large                   |    10,470 |        1.47 | unknown | unknown |            |            |
| import large                   |     6,799 |        3.89 | unknown | unknown |            |            |
| backup large                   |    15,429 |           1 | unknown | unknown |            |            |
| restore large                  |    26,454 |           1 | unknown | unknown |            |            |

The four commands run once, so they have no percentiles.

The worst gap is the small `decide` over HTTP, 10.2 times slower than through Java. It was also the worst in an earlier,
smaller run on one node, at 13.5. In both, every other interface was at least four times slower than Java there. The
likely cause, which was not measured, is that only the Java client groups the decisions that contend for one counter.
