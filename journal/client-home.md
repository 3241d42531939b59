# One home for a client's calls

**The problem.** The Java client sent appends to the leader and reads to a follower. With [every voter a front](fronts.md), that would leave two fronts idle.

| Which voter | Verdict |
|---|---|
| One at random at each refresh, as reads had | Not built. By arithmetic, 400 clients differ by 7% between voters, and two in three move every 12 s. |
| **A number for each client, modulo the voters** | Even within a process, and the same after an election. A voter that returns gets its own clients back. |

A client goes to its voter only once that has answered a ping as ready and with a leader. So a return never costs a call.

**An append now depends on a follower.** A frozen or cut-off follower used to hold up only reads, which moved after 150 ms. An append may not be moved for being slow,
since the leader holds losers for their turn, and a second copy would stand in line too. So when no append is answered, the client sends an empty fresh read, which nobody
holds. It leaves if that is not answered while the leader answers pings. It cannot see a front whose appends are stuck while its fresh reads work.

**Slow homes.** Reads used to be compared with the leader's appends, and that yardstick is gone. The client now tries another voter, and stays if that is as slow.
*Wrong guess:* that the time above the quickest answer would do as the measure. A home that is slow from the start has no quick answer, which a test showed. It is now the whole time.

## Failover

`bench failover --times 3`, with no ahead-of-time cache, on a shared machine. Old is `f102b2f5`. New also has fronts, so this does not isolate the client. Every finished run passed its audit.

| Longest gap in each round; (longest wait), ms | Old | New |
|---|---|---|
| 8 cores, 6,000 a second: leader killed | 272, 252, 306; (1,223) | 295, 259, 332; (482) |
| 3 cores, 2,400 a second: leader frozen | 831, 736, 654; (9,101) | 1,206, 1,082, 614; (9,568) |
| Leader cut off | 1,845, 1,309, 664; (16,769) | 1,736, 763, 686; (3,889) |
| Leader stopped politely | 379, 280, 138; (5,439) | 469, 326, 560; (1,313) |
| Follower killed | 192, 165, 53; (2,302) | 237, 70, 171; (2,105) |
| Leader killed | 496, 702, 348; (8,118) | 1,173, 1,571, 1,599; 3,600 calls refused as overload |

Only the first row is a fair comparison. Three cores are too few for three nodes, and in the last three rows the new build also shared them with compilers. Two more runs of
the new build on 8 cores met a load average of up to 200. One refused 11,176 calls as overload, and the other refused about as many and did not finish. **The gaps of a polite
stop may be longer than before,** and need a run on a quiet machine.

## Sparing the leader of three

Since the second index, an append at the leader costs it a front's work and a further round trip. A prototype that spared it saved 16 of 151 µs an append, and took the
leader from 48 to 30.

| When | Clients |
|---|---|
| Two followers serve | Keep off the leader |
| One follower is lost | That one's go to the leader or the other follower, at random. By the costs above, the two are equally busy if the leader has a fifth of all clients, and this gives it a quarter. |
| The leader is lost | None loses its connection. The new leader keeps its half until the old one is back. |
| The leader of three is alone in the client's zone | Stay with it. Zones may be regions, and a follower would add a round trip between them. |

`failover --scale 0.05 --times 2`, one run each on four busy cores, with all the other changes of that day. Both audits passed, and every call was answered.

| Longest gaps, ms | `183d7106` | Sparing the leader |
|---|---|---|
| A follower is killed | 64, 42 | 55, 36 |
| The leader is killed | 68, 218 | 63, 117 |
