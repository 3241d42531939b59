# A profile of the on-sale

## The problem

`cpuMicrosPerAppend` says whether a change helped, but not what to change next. The last table of where the time goes needed a patched build and two scripts.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| The sampler | JFR is in the JDK, but sees only Java frames. In the first run, wake-ups, the compiler, the collector, sockets and syncs were over half of the time. | async-profiler, from its own jar |
| When to load it | `-agentpath` changes the flags that users get. | `jcmd` attaches it before the warm-up, so compiled code has exact frames. It samples only in the measured time. |
| Samples or clocks | Samples alone miss threads that come and go. | Samples only share out each process's time from `/proc`, so the total is the figure that every run reports. |
| System calls | `/proc/PID/io` counts `read` and `write`, but not `futex`, `epoll_wait` or `sendto`. | `perf stat` on one tracepoint, or `null` |
| Packets | `/proc/net` counts for the whole machine. | `ss`, which counts for each socket |
| Bytes written to the disk | `write_bytes` said 8,100 an append for a log that grew by 660. It counts whole dirtied pages again at each sync. | Left out. `logBytesPerEvent` is from the files' sizes. |

The rows that match frames name today's packages, and none catches everything, so new code shows as `Unmatched`. A test fails once that row is a quarter of the total.

## The first run

`onsale --profile --scale 0.05`, with all four processes on four cores: 580 µs an append, of which 116 were wake-ups and 87 the compiler. 10 were unmatched, half of them a compiler thread that had no name yet.
At so low a rate nothing is batched, so this shows only that it works.
