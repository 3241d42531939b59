# Finding the voter that is slow but alive

**Problem.** With a round trip of 100 ms to the leader alone, the median sale took 306 ms for as long as the fault lasted, and the console said "healthy". A CPU quota, freezes and packet loss did
the same. The one detector had a fixed limit of 120 ms, and its clock left out the leader's own freezes. Clients came back to a slow follower every 10 to 15 s.

## Options

| | Why not |
|---|---|
| A lower fixed limit | Any limit is too low for three regions and too high for one rack. |
| Followers time the leader, in the heartbeat's response | It says nothing of a slow follower, nor of which part is slow. That message also has a fixed layout, which the previous release reads. |
| Time the appends at each front | A slow leader makes every front slow, and so does a crowd. A voter with no clients has no figure. |
| **Each voter measures itself, and all compare** | Chosen. One small call is both the report and the probe of the link. |

The waits are taken on the ticker's thread: how late it wakes, and how long the log's last index stays ahead of the synced one. So an append runs no new code, apart from one flag that is read for each
message of replies. The probes are about 25 calls a second to each other voter while appends flow, and 5 when idle.

A voter is slow if its **best** of three seconds is four times a majority's **worst**. Noise raises the second figure before the first. The lead moves by the existing handover, and no vote counts differently.

## Wrong guesses

- **"Every voter sees the old leader recover, so patience needs no message."** The leader is a quarter of a second ahead of its successor, which took office before it had found anything. In the simulation a slowness
  that came with the office moved the lead three times in nine seconds. The vitals now say that a voter has just given way.
- **"Three seconds in a row are three pieces of evidence."** One sync of 1.2 s reaches into all three. A disk must be found slow for a second more.
- **"Four times is enough."** With heavy-tailed waits, and the leader's twice the others', four of five simulated runs of ten minutes had a handover. A finding below sixteen times must now last longer, up to six seconds.
- **"The link of a healthy voter looks healthy."** Two voters that stand still together find each other quick, and blamed the third. A voter counts as quicker only if its processor is too.
- The simulated noise at first had no bound, and once in about a hundred runs it stopped the leader alone for 250 ms in three seconds running. That is the fault "freezes", and no rule can tell them apart.
  The model now stops at fifty times the median. A leader with a median sync of 60 ms against 30 is handed over too, because its disk falls behind for good at 1,000 entries a second.

## What real voters measure

Three voters and their load on four cores of a busy machine. With a test run or twenty busy loops beside them, and in an overload with a p99 of seconds on one shared disk, no voter's best second
was over 1 ms for the processor or the link, or 2 ms for the disk. The margins are 15 and 30. Linux runs a thread that has slept at once, however long its queue is. So **full cores do not look like a slow processor,
even on one voter alone:** this finds stops, such as a quota's or a hypervisor's, and hardly a busy neighbour. `RecordedWaitsTest` replays that overload, and a series with six faults.

## Faults

600 buyers a second from 60 Java clients, with each node in a network namespace of its own. One run each, on a shared machine, and before the longer confirmation of disks and of unclear findings.
"Before" is from `e82adefd`, at 2,000 a second. The calm p99 was 5 to 14 ms.

| Fault | p99 before, while it lasted | Slow seconds now | p99 in its second half |
|---|---|---|---|
| The leader's link, 40 ms | 450 | 3 | 13 |
| The leader has a fifth of the processor | 203 | 3 | 8 |
| The leader freezes for 200 ms a second | 211 | 3 | 7 |
| The leader's syncs take 500 ms | 892 | 0 | 6 |
| The leader loses 5% | 338 | 4 | 6 |
| A front's syncs take 100 ms | 85 | 3 | 5 |
| A front has a fifth of the processor | 89 | 3 | 6 |
| A front's link, 100 ms | 307 | 3 | 6 |
| A front loses 5% | 114 | **7** | 5 |

Loss is found by chance: a second in which no probe is lost starts the count again. In the simulation up to one run in five takes over four seconds.

## Clients

The voters know more than a client can find out, so all three clients go by `slowVoters` in the status. A node that becomes slow tells its Java clients to fetch that. Python asks its home every 1.5 s, where it was 5,
and TypeScript asks every 1.5 s, where it was 2. Only the Java client also times its own calls, and so only it leaves a path that is bad for one client alone. It took calls that were slow by distance for a slow home,
and now goes to another zone only if that is within 10 ms.

## Left out

Read replicas are not compared. With two slow voters of three, or one slow and one dead, nobody is named, since each commit needs a slow one whoever leads. A slow read of the index is no part of the comparison.

## A stop that falls into a collection

In [a fault run](check-of-the-path.md#the-same-seeds-with-more-cores), a leader that was stopped for 342 ms of every 442 was left only after 14.4 s. The simulation took under four, since it had no
garbage collector. A voter whose collector had stopped it for a tenth of the last three seconds was not judged by its processor. But the collector is timed by the clock, so **one stop that began
inside a collection counted as the collector's, and excused all others for three or four seconds.** A node's log showed that: its collector's time jumped from 88 to 440 ms, and it gave way as that
reading aged out. The failed run's record is gone, so it is not shown that this was its cause.

Now the collector's time is taken off each single stop, for the best second, by which a voter is found slow. The worst second keeps it, since that excuses other waits. The tenth is gone. So a
collector can no longer add to a finding at all, and no longer hides stops that would be enough without it.

[A driver](paths/slow-voters/Stops.java) stops the leader of three in that way, on four cores of a busy machine. A smaller young generation makes collections more frequent.

| The collector's share of the time | Seconds until another led and named it |
|---|---|
| 0.4%, before | 2.4 to 2.6 in eight trials |
| 3%, before | 2.3 to 2.6 in seven, and 6.0 |
| 5%, before | 2.3 to 2.6 in four; 11.4, 15.2, 27.2, and not within 60 |
| 5%, now | 2.3 to 2.9 in ten |

The fault run's nodes have 2% at 400 appends a second, and it runs at 1,000. Excusing a voter only if collections caused half of its waits was rejected on paper: one foreign stop would
then unseat a leader that only its collector slows.

There was [a second cause](runs-after-the-consumers-fix.md#the-failure): those nodes are told that they have two cores, and use more even while they are stopped.
