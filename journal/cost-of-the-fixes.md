# What the fixes since `d09e3105` cost

`./kestrel bench onsale` ran three times on each build, alternately, on an otherwise idle virtual machine with 32 AMD EPYC
hardware threads. Every run committed 120,900 to 121,000 appends a second, answered every call and passed its audit.

| Build | Seed | Cores for 100,000 a second | Worst p99, ms | Bystanders' p99 | Subscribers' p99 | Floor | Waiting for the host, s |
|---|---|---|---|---|---|---|---|
| `d09e3105` | 611631029 | 17.2 | 27.4 | 15.8 | 14.8 | 4.20 | 7 |
| `4ef56af2` | 1370737373 | 18.8 | 204 | 35.8 | 26.2 | 3.70 | 43 |
| `d09e3105` | 1777206092 | 17.2 | 32.7 | 16.8 | 14.8 | 4.15 | 3 |
| `4ef56af2` | 280624369 | 18.7 | 42.2 | 21.2 | 19.4 | 3.94 | 11 |
| `d09e3105` | 1708920478 | 17.4 | 56.9 | 19.5 | 15.1 | 3.10 | 57 |
| `4ef56af2` | 1056067275 | 19.0 | 40.7 | 19.9 | 16.2 | 4.12 | 10 |

The median cost rose by 9%, and bystanders' p99 from 16.8 to 21.2 ms. Both lie outside the earlier range. The worst group's
median, 42 ms, lies inside it. The run with 204 ms was not traced.

Three changes are on this path, and none was timed alone: the second sync of each write,
[the second index](bugs/commits-rested-on-one-index.md), and the box office's queries, which name more types. No other
scenario was run.

## Later builds

The method was the same, and every run again carried the rate, answered every call and passed its audit. The benchmark's clients use `inAnyOrder()`, so what the order of a Java
client's appends costs is not in these figures.

| Build | Cores for 100,000 a second | Worst p99, ms | Bystanders' p99 |
|---|---|---|---|
| `d09e3105` | 17.7, 17.5, 16.9 | 40, 23, 90 | 20, 15, 35 |
| `acd71a77` | 18.9, 18.6, 18.8 | 140, 165, 130 | 31, 36, 26 |

Those three slow runs were not traced. `09f2c459` adds the checks of the index's files and memory:

| Build | Seed | Cores for 100,000 a second | Worst p99, ms | Bystanders' p99 | Subscribers' p99 | Floor | Waiting for the host, s |
|---|---|---|---|---|---|---|---|
| `d09e3105` | 567945232 | 16.6 | 44.9 | 32.4 | 27.9 | 4.20 | 209 |
| `09f2c459` | 824025451 | 19.0 | 36.6 | 20.6 | 18.0 | 4.72 | 10 |
| `d09e3105` | 392264340 | 17.3 | 33.0 | 17.6 | 16.2 | 3.64 | 62 |
| `09f2c459` | 1931318659 | 18.7 | 314 | 78.5 | 45.2 | 4.14 | 117 |
| `d09e3105` | 76042563 | 17.1 | 30.6 | 14.3 | 13.9 | 4.10 | 4 |
| `09f2c459` | 267130685 | 18.9 | 45.8 | 21.4 | 17.6 | 4.39 | 4 |

All fixes together cost 10.5% more cores at the median, and 22% more allocation. The cost is that of the two builds before, so the new checks do not show in it. The run with 314 ms was not
traced. Its host was busy, but a busier one gave `d09e3105` 45 ms.

`cf911f7f` adds the checks of single fields, and a limit of their own for a Java client's reads:

| Build | Seed | Cores for 100,000 a second | Worst p99, ms | Bystanders' p99 | Their median | Subscribers' p99 | Floor |
|---|---|---|---|---|---|---|---|
| `d09e3105` | 410128166 | 17.7 | 40.1 | 19.1 | 7.4 | 30.3 | 4.80 |
| `cf911f7f` | 1781973331 | 19.0 | 107 | 28.5 | 10.4 | 20.3 | 4.35 |
| `d09e3105` | 25560421 | 17.0 | 32.7 | 15.4 | 6.6 | 14.7 | 4.07 |
| `cf911f7f` | 1222251095 | 19.0 | 83.0 | 32.6 | 10.1 | 20.6 | 3.91 |
| `d09e3105` | 2031021608 | 17.2 | 25.6 | 14.4 | 6.7 | 12.9 | 3.42 |
| `cf911f7f` | 579923484 | 19.1 | 131 | 53.6 | 11.0 | 33.9 | 4.15 |

At the median, all fixes together cost 10% more cores, 21% more allocation, half as much again for a bystander, and three times the worst p99. The new build also waited longer for the host,
56 s against 12 at the median. Nothing was traced or tuned.
