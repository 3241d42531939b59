# A change of leader at the full rate

**The problem.** After a kill, commits paused for up to 311 ms, and buyers could stay slow for ten seconds and more. On five voters of 8 cores,
21,000 to 72,000 purchases got no answer.

| Cause | Change |
|---|---|
| Linux closes a dead process's sockets after it has freed its memory, which took up to 200 ms. | `Lifeline`: one idle connection belongs to a single thread, and closes when that ends. |
| The JVM uses a recorded profile only once the classes that it met are initialised. So a follower compiled none of a leader's code. | `TrainedClasses` initialises them at the start, and the training changes leaders under load. |
| A client took the backlog of a slowed cluster for an overload, and refused it. | It refuses that soon only if demand has risen. |
| A backlog of unary calls waited in the clients, where no node saw it. | They are shed once their queue stands, reads first. |

These were measured only together. By its nature the shorter gap is the first one's.

## A kill

`failover --faults kill --times 2 --warm-up 20`, alternately, on a virtual machine of 32 cores that ran nothing else. "Stolen" is how long its cores
waited for the host's.

| Build | Gaps, ms | `slowSeconds` | Longest wait, ms | Unanswered | Stolen, core-seconds |
|---|---|---|---|---|---|
| `adb63f2d` | 311, 174 | 19 | infinite | 748,291 | 649 |
| | 159, 144 | 1 | 383 | 0 | 36 |
| | 195, 214 | 13 | 3,224 | 0 | 323 |
| `69290e68` | 31, 48 | 1 | 283 | 0 | 86 |
| | 34, 100 | 2 | 738 | 0 | 216 |
| | 60, 49 | 1 | 254 | 0 | 6 |

The gaps are a gain. The slow seconds follow the stolen time in both builds, so they prove none: the first run had fallen behind before its kill.
The other faults were not run at this rate. At 30,000 a second on busy cores, planned changes paused for 206 and 48 ms, and freezes for 872 and 639.

## Under overload

`overload --pin 0-3/4-7/8-11 --warm-up 12 --seconds 6`, in the same way. The later build is `80e387e4`, which has a cheaper serial step, with
[the changes to catching up](paced-catch-up.md).

| Build | Peak | `shareOfPeak` | After the kill | Recovery, s | After the kill | Unanswered | Stolen |
|---|---|---|---|---|---|---|---|
| `69290e68` | 164,000 | 0.37 | 0.89 | over 6 | 0.75 | 0 | 666 |
| | 199,000 | 0.82 | 1.10 | over 6 | over 6 | 646,341 | 7 |
| | 222,000 | 0.71 | 1.02 | 1 | 4.75 | 317,959 | 1 |
| Later | 200,000 | 0.87 | 0.91 | 1.75 | 4.5 | 0 | 19 |
| | 210,000 | 0.93 | 0.99 | 2.25 | 4.25 | 74,254 | 8 |
| | 212,000 | 0.85 | 1.04 | 2.75 | over 6 | 608,068 | 7 |

The shares and the elections meet their targets. Recovery and the unanswered calls do not, and we have not found why. One guess: in this shorter run the
kill comes 3 s into the rush. A client that has not yet called that an overload then gives the new leader 8 s of grace, and keeps the whole backlog.

Two runs with `--unary` committed 0.82 and 0.68 of the peak, and 0.24 and 0.20 after the kill. Their drivers had heaps of 4 and 2 GB, and the second
stalled in its collector for seconds. So they do not show what the nodes can do.
