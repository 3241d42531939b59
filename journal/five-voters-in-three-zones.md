# Five voters in three zones

## The question

On one machine the voters and the load share 32 cores, and a message arrives in microseconds. So it cannot show whether five voters of 8 cores, 2 ms apart, carry the on-sale at
120,000 appends a second, whether the leader's link, a front's packets or cores give out first, or whether three survivors carry it when the leader's zone is lost.

The smallest cluster for that has five voters and six machines for the load. In an earlier run one such machine gave out between 30,000 and 60,000 appends a second, and each zone needs the same number.

**Our guess beforehand.** The leader takes in about 85 MB/s of uncompressed bundles and sends 75 of batches, a fifth of what such a machine carries. A front with half the clients has about
200,000 packets a second, of 290,000. So fronts should give out first, and the survivors should be close to that.

## What we found

Eleven virtual machines of 8 cores and 32 GiB: voters in zones `a,a,b,b,c`, and two for the load in each zone, with 2 ms there and back between zones. Their traffic goes through a tunnel with one thread
a machine, and their processors differ. Each ran `kestrel bench … --nodes 5 --hosts … --zones …`, with a new seed, and every run with figures passed its audit. Bold is a miss.

| Run | Build | Commits a second | Worst group's p99; p99.9, ms | Else |
|---|---|--:|---|---|
| Targets | | 120,000 | 50; 250 | |
| `onsale`, short log | `69290e68` | 120,900 | **194**; 247 | Bystanders' p50 17, p99 85 |
| `onsale --servers 4000`, short log | `69290e68` | 120,900 | **209**; 247 | 22 and 88 |
| `history --aged` | `9cd4ae2e` | 121,100 | **716; 984** | `coldP99Ms` 119, `slowdown` 1.02, 0.63 reads an append, votes after 1.8 s |
| | | 121,300 | **330; 493** | 117, 0.76, 0.63, 1.7 |
| | | 121,000 | **203; 263** | 86, 0.35, 0.62, 1.6. In all three, every call was answered, also after the leader's kill. |
| `failover --faults zone`, five outages | `69290e68` | Survivors: **79,900** | | Gaps of 609 to 764 ms (target 1,000); **644,295 calls unanswered** |
| | With [steps 1 and 2](clearing-a-backlog.md) | Survivors: 121,500 | | Gaps of 679 to 860 ms; all answered. The survivors' p99 was 2.1 s at worst, backlog included, with **30 slow seconds**. |
| `onsale --rate 250000` | Three builds, [one run each](clearing-a-backlog.md) | **143,000; 111,000; 165,000** | **Not carried** | The leader took **32, 49 and 28 µs** an append (target 15), and 22 to 23 at 120,000. A profiler ran for a part of each. |
| `catchup --behind 150000000` | `9cd4ae2e` | | | **Ready after 260 s** (target 180, for 200 million), with 211 million events fetched. Longest gap **126 ms**. `slowdown` was 0.51, which says only that the 15 s before were bad: a p99 of 478 ms, against 244. The disks had no room for 200 million. |

**The rate is carried, and the tail is not met.** A slowdown of 0.35 says that the machines decide the tail, and not the log's age.

- In the first run most seconds had a p99 of 22 to 45 ms. A bare ping took 2 to 5 ms at the median, and 5 to 26 at its p99. A hold needs four round trips and a sync, so its floor here is about 11 ms.
- Each of the four worst seconds on the quietest load machine came with a ping of 68 to 97 ms to one voter. Another load machine lost 3 to 4.8 of its 8 cores to its host during the rush, and its pings reached 159 ms.
- So we cannot say from these runs whether Kestrel would meet 50 ms on quiet machines.

**Our guess was half right.** With three survivors, the two fronts' tunnels were 85 to 92% busy, at 130,000 to 190,000 packets a second in and out, and pings rose to 10 ms. But what gave out first was
[the leader, once it had a backlog](clearing-a-backlog.md). Its link was no limit: 29 MB/s in and 65 out.

**Catching up** spent 107 s on the log, while the index came beside it. It then waited 85 s more for the index and its check, and took 65 s to index what had come meanwhile.
The copy began at 194 MB/s and fell to between 40 and 90. We suspect that its pacing took the machines' noise for its own doing.

**Not tried:** letting the leader of five serve clients while only three voters are up. It had five idle cores, and would take a third of the fronts' packets.
