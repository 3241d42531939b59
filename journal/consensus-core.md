# Our part of consensus as state machines

**Problem.** JRaft counts votes and copies the log. Elections, heartbeats, ReadIndex, fitness to lead and the rejoin rules are ours, and were
spread over threads, futures and two clocks. Four of their safety checks could be taken out with no test failing, and the only simulation
ran three small classes under a Raft with no pre-vote, no handover and no change of membership. Three outages beside a healthy majority
were then found from outside, all in the code that it did not run.

**Options.** None was measured; the choice is about what can be tested and read.

| | For | Against |
|---|---|---|
| Inputs and effects as records, as in etcd's Raft | Nothing is hidden | Every reply needs an id to find its request. JRaft moves on by itself, so a snapshot of it is stale on arrival. |
| One thread and a queue | No lock | Two more hand-offs in each fresh read |
| **The world behind three interfaces, each callback a step, one lock** | Reads like ordinary code | The order of two reads from JRaft can matter, and only a scripted test sees that |

**Choice.** The last. `consensus.core` and `consensus.rejoin` have no threads, clock or I/O. `RaftAdapter` is all that the core sees of JRaft.
`StepRunner` runs a step on the thread that brought its input, and its effects after the lock is released. The safety argument is in
[the package's description](../server/consensus/src/main/java/io/kestrel/consensus/core/package-info.java).

## Fitness to lead

A list of causes had missed the index, and would miss the next. So there are two watches. A node says whether it would take appends; one that
would not hands over, is passed over, and is not yet added. And a leader watches the result: if appends wait for one and a half election timeouts
and none commits, it gives way, provided that there is a healthy majority. With one bit flipped in the leader's index at 10 million events,
the longest pause fell from 29 s (at 12 million) to 0.1 s.

- It resigns, and tells its followers so, when its log has not reached them. A handover would need the very sends that fail.
- The cause may be no node's fault, such as one huge entry on slow links. So a leader that gave way counts as unfit for a time that doubles,
  and the voters run out of successors.
- That was not enough. See [giving way in vain](#giving-way-in-vain).
- Appends that never reach the sequencer need watches of their own: [probes, and timed reads](bugs/H3-leader-that-cannot-be-called-or-read.md).
- The penalty [ends once giving way has helped](bugs/H8-old-penalties-keep-a-sick-leader.md).

A leader hands over before it is removed. That alone leaves the wedge, since a voter that is being removed can win an election during the change.
So such a node may also stand, as in the Raft thesis, which JRaft does not allow by itself.

### Giving way in vain

A fault run on starved cores (`torture --secure --rate 10000 --seed 965919537`, 8 cores, load average 46) went through 29 terms in 42 s, and each aborted a change of members.
After a power cut the cold nodes at times committed nothing for 0.9 s, so n3 and then n1 gave way, as designed. Three faults turned that into a storm.

- The heir, n2, called itself fit, which allows a lag of 1,024 entries. It never took over in the 0.6 s allowed, and never won an election. So it never led,
  never earned a penalty, and the voters did not run out of successors.
- The penalty was itself a reason to give way. A leader that was elected again gave way 0.6 s later, whether it committed or not, so doubling the penalty lengthened the storm.
- A leader resigned 0.6 s into a handover and stood again. In the simulation that takes the votes from a slow heir that has already stood, and the run skipped terms 28, 30 and 32, which fits.

**The rule.** A node that is elected while unfit knows that no fitter one could win. Until it has been fit in that term, its penalty is no reason to give way, it hands over only to a voter
that has caught up, and it allows two timeouts for that. It still gives way to a stall at once if the others could elect without it, or if a voter has started since its election.
A fit leader's first try is unchanged. In the simulation, a leader that cannot send beside a dead voter gives up 4 times in a minute, where it gave up 44 times.

**The seed again,** once, on `66fc8a7e` with this rule, since later builds draw other faults from it. No leader gave way for its penalty alone. But there were still 15 terms with a leader in 51 s (terms 5 to 24),
nearly all ended by a real stall, and the replacement again missed its time. Six times in 7 s, n3 resigned because the others said that they could elect one of their own, and five times it led again within a second.
One leader then stayed for 56 s, but the newcomer had not copied 302 MB after 47 s. The run gave up the replacement, discarded the old voter, and **the cluster did not heal**.
The simulation does not reproduce that yet. Doubling the patience after each such resignation is the next thing to try. Why starved nodes commit nothing for 0.9 s was not measured then. Probably [their cipher was not compiled yet](starved-cores.md#a-restart-on-full-cores).

**Still late** at that time, and [fixed since](#two-faults-among-five). A wider run of `HealthyMajorityTest` (seeds 1000 to 1059) found one pause over two seconds, with seed 1041: the leader of five drops large packets, the first candidate's disk is stalled,
and the old leader wins again. The pause is 2,048 ms, and was 2,325 ms before this rule.

**Not chosen.** Doubling the patience for a stall, or staying for the whole penalty, would keep a leader that is really broken for minutes after a healthy majority has formed without it.

### Two faults among five

A sweep of `HealthyMajorityTest`'s scenarios that prints the longest pauses, and does not stop at the first, showed three causes. None touches who may vote or win; each changes only when a voter stands or gives way.

- **A candidate looked as if it could not win** (seed 1041). Its status says that it wants no leader, and the others hear of its candidacy only once its vote is on disk. In that gap the sick former leader
  stopped waiting for it, stood for a higher term, and won with its longer log. A voter with no leader now counts as supporting itself.
- **Two full waits leave no slack** (seed 1331). Two sick leaders in a row took 0.95 s and 0.92 s, and one head start in an election takes 0.15 s. A leader that has been stalled since its election now gives way
  1.65 s into the whole pause, but has at least one timeout. It has the full 0.9 s after a short pause, as after a kill, and after one that has passed two seconds already.
  A shorter wait for every leader would be simpler, but starved leaders [give way too readily](#giving-way-in-vain) as it is. That was not measured.
- **Nothing broke a tie between two voters that cannot hear each other** (seed 3865). Both stood at once, the other two split their votes, and all timers ran out together again. Each now waits
  a tenth of a timeout for every voter with a lower id that has not answered. So a failover beside a silent voter with a lower id takes 60 ms longer. A random wait would only make a repeat unlikely.

| Build | Scenarios | Seeds | Pauses of 2 s or more | Longest |
|---|---|--:|--:|--:|
| Before | All | 400 | 12 | 2,050 ms |
| With the first change | All | 400 | 2 | 2,002 ms |
| With the second too | The 52 worst pairs, struck together | 2,000 | 1 | Over 2,600 ms |
| With all three | The 52 worst pairs, struck together | 4,000 | 0 | 1,848 ms |
| With all three | All | 1,000 | 0 | 1,833 ms |

Those pairs are any fault of the leader, with dropped large packets, a stuck sequencer, a stalled disk or cut links at a follower. The simulation's disks sync within 2 ms, and its links take 1 ms, so a real cluster has less slack.

With all three, 4,000 further seeds of `RandomFaultsTest` found nothing. Of 301 mutants of `PreVote`, `StepDownPolicy` and `VoterCore`, 12 survived. One showed a missing test, which was added. Eight change a bound
where equality does not matter, and three are in `forBeingUnfit`, which did not change. On real processes, `torture --edition v2 --secure --rate 10000 --seed 965919537` ran once on 8 cores.
It healed after every fault, and as before broke `ANSWERED_IN_TIME` alone, with 229 of 5.2 million answers.

## The simulation

It runs the real `VoterCore` and `Rejoin` over a stand-in for JRaft, with kills, power cuts, old and empty disks, seals, floors, vouching,
one-way cuts, sick disks and changes of membership. A build runs 400 seeds of each of three shapes, and catches six planted bugs. One longer run,
of 20,000 further seeds for each of four shapes, held 618,000 terms and 34,572 changes of voters, and found nothing.

It found no wrong answer. Its check that commits resume within two seconds, whatever ails a minority, found four outages in the first form of the
rules above, which had passed every test over sockets. They are in [bugs](bugs.md). It also showed that two sick voters of five, found out one
after the other, need a limit under a second each: it had been 1 s for a stall and 1.2 s for a lost quorum, and is now 0.9 s for both.

Still outside it: the comparison of a seal with the disk, the exchange of floors (both have stand-ins), founding, and accepting a loss. It never
puts back a disk from before a change of voters.

## Mutation tests

PIT 1.30 with its stronger operators made 1,143 mutants of `core` and `rejoin`. Those that the simulation missed led to `ScriptedWorld` and
`RejoinRulesTest`, and to the removal of four needless checks and calls. 27 survive:

| Survivors | Why they change nothing that matters |
|--:|---|
| 13 | `<` for `<=` in a comparison of times: one nanosecond. In `Campaign`, `Fitness`, `Followers`, `HandOver`, `Leader`, `LeaderSearch`, `MembershipChange` (2), `PeerPoller` and `SlowLeaderDetector` (3), and the stall limit. |
| 1 | The same for the grace of an unfit leader: one tick |
| 4 | A bound where equality is impossible or does the same: two statuses in `PreVote`, a standing in `Rejoin`, a settled index in `Campaign`, a barrier with no body |
| 4 | A shortcut that gives what the long way gives: three in `Campaign`, one in `Voters` |
| 3 | A test for null that the static analysis needs: `Leader`, `LeadershipProof`, `StepDownPolicy` |
| 2 | A condition that is always true: `List.add` in `Campaign`, and one that the compiler makes for a record pattern |

## Five voters after a one-way partition

A run on separate machines had fallen from 85,000 appends a second to 45,000 after a one-way partition, and had not recovered 15 s later. Its logs
are gone. We guessed at elections that went on, or at two voters catching up at once. [This script](paths/one-way-partition/run.py) repeats it on
that build, with a core for each voter and more load than the leader can take, as then. One run; events a second, in steps of 5 s:

| | Before | From the fault on |
|---|--:|---|
| Two followers are mute for 10 s | 9,813 | 14,209, 13,592; mended: 10,472, 11,047, 11,766 |
| The leader and a follower are | 14,327 | 3,836, 7,131; mended: 8,194, 10,170, 10,527, 8,020, 10,317, 10,549 |
| No partition: a handover to a voter that has never led | 9,496 | 2,275, 3,800, 5,854, 7,087, 9,483 |

There was one election, and every voter was level within 5 s of the mending. **The partition only moved the lead, to a process that had never run
the leader's code.** On full cores the compiler gets a quarter to a third of them, and needs tens of seconds. With two cores a voter and a third
of the leader's to spare, the compiler took 50 to 85% of a core for 20 s, and the rate was back within 10 s. The present build does the same on
full cores, and no leader gave way there without a fault. The cure is [warm code](warm-up.md), not another rule.
