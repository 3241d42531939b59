# Changing leader quickly, and only when needed

**Problem.** The targets pull against each other: at most 500 ms without commits when the leader is killed, 1 s when it freezes or is cut off and 100 ms
when it is stopped politely, yet no election on a machine that is merely saturated. JRaft's own timer, at 300 ms, took 532 to 1,040 ms in the spike
even for a killed leader. It is checked only once a period, and the followers that it wakes can split the vote.

**Options.**

| | Killed leader | Against it |
|---|---|---|
| JRaft's timer at 300 ms | 532 to 1,040 ms | Misses the target |
| JRaft's timer at 75 ms | 224 to 278 ms | One long garbage collection is an election |
| A closed connection makes every follower stand, 25 ms apart | a second term in 5 of 6 trials | Split votes |
| A closed connection makes one fixed follower pick the candidate | 155 to 236 ms | Three voters only; no help for a frozen leader |
| **Time the leader ourselves, and canvass before standing** | below | More code of ours |

The first four are from [the spike](paths/spikes/jraft/RESULTS.md), with no clients or index.

**Choice.**

- The leader sends a pulse every 50 ms on a connection of its own. Sending and answering take neither the node's lock nor the disk, so load on the
  log cannot look like death.
- A follower gives up on its leader after 600 ms of silence, or at once when that connection closes. Silence is counted only while the follower itself
  is being scheduled, so a node that was paused does not blame the leader.
- It then asks the others for their reports. It stands only if a quorum has also given up and none of them is ahead of it, and it waits 150 ms for each
  peer that is better placed. A node that is split off therefore never raises the term, and votes are seldom split.
- A leader steps down after 1.2 s without a quorum, and hands over if its disk is full, stalled or damaged while another's is not.

**Figures.** The longest gap in commits that buyers saw, from `kestrel bench failover`, three rounds each. Rough: a fifth of the peak load or less,
on a 32-core machine that other work kept at a load average of 50 to 110.

| ms | First version | Now |
|---|---|---|
| Stopped politely | 316, 342, 330 (a tenth of peak, load average 85) | 76, 94, 66 (a fifth of peak, load average 50 to 65) |
| Killed | | 250, 195, 234 |
| Frozen | | 734, 643, 629 |
| Cut off | | 763, 645, 679 |

No election began without a fault in any of these runs. The columns differ in background load, and in changes to other modules, so they do not measure
the steps below. In between, at a load average of 110 and with most of those steps made, a polite stop took 245 to 392 ms and a kill 579 to 916.

**Where a polite handover's time went.** We guessed round trips. The logs showed two other things.

- Two votes are written one after the other, and each took about 25 ms: create, sync, rename and sync the folder all wait for a busy file system's
  journal. A vote now overwrites two fixed-size files in turn. Either alone is enough, so a torn write loses nothing, and nor does damage to one.
  From standing to winning went from about 54 ms to about 20.
- The new leader then spent 30 ms or more on its first send, loading classes and opening connections. Followers now do both beforehand.

**The second look.** At a tenth of the peak on 8 cores that nodes and buyers share, a polite stop took 144 to 182 ms. Stamps at each step showed
that the election was under half of that. The rest was the wait for the first append to reach the new leader (40 to 130 ms), and code that had
never run there: the successor had not even loaded the class `Append`. And the successor was always the node that had just restarted.

- The old leader serves until the hand-over begins, and then names its successor in every reply. Clients go straight there.
- A candidate takes appends and resolves them while the votes are counted. They wait in the commit loop's inbox, and are refused if it loses.
  Findings speak only of committed events, so it does not matter who led when they were made.
- Of the voters that keep up, the one that has run longest succeeds. It also stands first when logs are equal.
- JRaft's classes really are loaded beforehand. It is compiled without nests, so the first attempt had loaded only the outer ones.

| `bench failover --scale 0.1`, every round, ms | Before | After |
|---|---|---|
| Stopped politely | 144, 166, 166, 182 | `57f6f68`: 49, 53, 52, 61, 50, and on another machine 110, 78, 69, 35, 63. `5fd269f`: 86, 132, 92, 174, 73. `59c2909`: 104, 120, 84, 106, 119 |
| Killed | 273, 158, 168, 153 | 311, 232, 257, 283; 341, 208, 231, 184; `5fd269f`: 134, 147, 162, 137, 172 |
| Frozen | | 729, 706, 637, 635 |
| Cut off | 824, 647, 623, 646 | 701, 642, 729, 694 |
| A follower killed | 35, 45, 26, 23 | 35, 18, 25, 40 |
| Rolling restart | 206 | 172; 113; 101; 126 |

No purchase went unanswered, and no election began without a fault. The machines differ in speed by up to 1.7 times, and the rest of the store became
cheaper between the columns. **A polite stop and a rolling restart still miss 100 ms.** Why the later builds are slower than `57f6f68` is not known;
they ran on a third machine, and were not timed alternately with it.

At the full rate on 32 cores both are met: see [the earlier runs](earlier-runs.md#when-a-machine-fails).

Two things did not pay. Taking 2,000 made-up appends through a scratch sequencer at start, to warm it, gave 48 to 127 ms against 35 to 110 without,
in alternating runs of five stops on two machines. And after a kill, 80 to 140 ms pass before the kernel closes the dead process's sockets, which
nothing of ours can shorten.

**A leader with slow links** first gave way once, to anybody. Review showed that it could be elected again and then stay for good, and that where all
links are slow every node would cause an election. Followers now report whether a quorum answers them promptly, and it gives way only to such a one.

**Not done.** Clients wait out the full 600 ms for a frozen leader. A timeout that adapts to measured pauses could shorten that, at the price of
elections that we could not explain.
