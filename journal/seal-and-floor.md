# Restarts and laggards that stop nothing

**Problem.** [The rejoin rules](rejoin-rules.md) lost nothing, but stopped the cluster on ordinary days, as seen from outside on `4f49d9d`:

1. Of three voters one was dead, and another's process restarted. Nothing committed until an operator vouched.
2. All restarted, one with an empty disk. Two had the log and a leader, yet nothing committed for the 74 s that the third took to copy 68 million events.
3. The leader died while a restarted voter was catching up. Nothing committed until it returned.

Each rule below went through [the model](paths/rejoin-seal/README.md) before it was built.

## The seal

A process notes in the machine's memory what its disk holds, before each vote or acknowledgement leaves. The next one counts at once if the disk is no older.
The hard part is that the node may have run on another machine meanwhile, as when a pod moves and comes back.

| How to notice that | Verdict |
|---|---|
| The seal names the mount | It does not see a node that ran elsewhere on an empty disk. And systemd and containers mount the folder afresh for every process. |
| The seal ages | No other rule relies on a clock, and a long stop is just when it is wanted. |
| **A barrier says which nodes started with no seal, and that expires their older seals** | The barrier is on a majority of the other voters, so every later leader has it. |

It is one `pwrite` to tmpfs for each sync of the log. A mapped file would save that call, but a kill can tear a run of stores, so it would need two slots, and an error becomes a signal.

## The floor

The extra replies that unconfirmed voters need are there to refuse bad candidates. They need not be copies.

| What a laggard gives in place of an acknowledgement | Verdict |
|---|---|
| Its term | Loses an entry in the model, within 5,000 walks |
| A promise to refuse logs that end before this term | By reasoning, not enough beside the seal: a node's barrier then commits without the laggard knowing, and the node's old seal counts again. |
| Nothing, once every voter has answered in this term | The same, and it does not help five voters with one dead. |
| **A promise to refuse logs that end before this entry** | It is then just a voter that holds the entry, as far as elections go. Needed only until the barrier commits. |

The leader asks only for entries that a plain majority has synced. Otherwise its crash could leave no log for which the laggard may vote.

## Hearing

We had planned to let a laggard fetch the log from any voter with no leader, until it held its barrier. With the floor that is needless. A laggard that hears from any
voter that its barrier has committed takes that as its floor, and counts from then on. So an ordinary election can replace the leader, and Raft goes on sending the log.

## Evidence

Three voters with 4.8 million events, on one busy machine, a few runs each:

| | `4f49d9d` | Now |
|---|---|---|
| Cold start with one empty disk: from the election to the first commit | 5.2 and 8.2 s, once the laggard had everything | 0.06, 0.07 and 0.13 s |
| The leader is killed while a wiped voter has under a tenth of the log: to the next commit | None in 30 s | 3.6 s, which the laggard spent catching up |

- In the model, taking out any of twelve clauses loses an entry.
- `SealTest` and `LaggardTest` run the rules on JRaft over sockets. Ten lines of the wiring were taken out in turn. Nine failed a test, and the tenth got one.
- With expiry taken out, the fault run's `expired_seal` lost 177 acknowledged appends at its first strike.
- No machine was really rebooted, and the systemd unit has not run under systemd.

## Wrong guesses

- We thought that a sealed process could count like a confirmed one. The model lost an entry after 93,000 walks: two expired seals, one after the other, each added a vote to one slow
  election. It must be on the roster. That costs an election only when the cluster had no leader anyway.
- The first model had shown that hearing of one's barrier is enough, with no promise. That stopped being true when seals came.
- The first floor was taken from any peer. The fuzz test gave a sole voter one that no log would ever reach.

## A restart after a copy

**Problem.** `ShortTortureTest` broke `MAJORITY_CARRIES_ON` on two cores (`b6d0de9b`, seed 741140831). A wiped voter had heard of its barrier, and so counted. It then restarted within
its process to put [copied segments](copying-files.md) in place, and the leader was killed at that moment. The voter came back as one that has lost data. With no leader it could get no new barrier.

**Choice.** The process carries the standing over that restart, in memory (`CatchUpPromise`). It has held the folder's lock all along, so the node has run nowhere else. The boot id is new,
and only a new barrier confirms it. There are four conditions, and the model loses an entry without any one of them.

| Condition | What would go wrong without it |
|---|---|
| It had heard of its barrier, and has a floor. | A floor alone says nothing of what the node promised before it was wiped. |
| Its floor covers all that was in its log, or the log still ends no earlier. | Opening the log may cut off a damaged end, with entries that it had acknowledged. |
| The disk still has its vote and its floor. | It could vote twice in a term, or for a log that lacks a committed entry. |
| It kept no seal. One that did counts by its seal instead. | See the wrong guess below. |

**Wrong guess.** The first form (`84173cb4`) lacked the last condition, and passed a review by reading. A barrier never names a process that is catching up as an unsealed start. So if the seal's folder
was out of reach at that restart, the seal was neither kept up, nor removed, nor expired. Once the folder was back and the disk had been rolled back in place, the old disk counted at once.
That elected a voter which lacked an acknowledged entry, in the model and on JRaft over sockets.

**Evidence.**

- [The model](paths/rejoin-seal/README.md#a-restart-within-the-process) found nothing else, in 6,000,000 walks with three to five voters and one small exhaustive search.
- `RestartAfterCopyTest` runs three whole nodes, and cuts off the leader inside that restart. Without the promise, nothing commits in its 60 s.
- Seven clauses of `CatchUpPromise` and two lines of `Voter.resume` were taken out in turn, and each failed a test. Comparing the floor's index as well as its term is slack: by reasoning, the order of logs is enough.
- Seed 741140831 ran on two cores once on `84173cb4` and once with the last condition added, and passed both times. The segments went into the log 1.0 and 1.7 s after the leader was killed,
  and the fault ended, with commits flowing, 1.7 and 2.1 s after the kill. A seed fixes the faults but not their timing.
- By reading only: a start that is repeated for a full disk offers the same promise again. That is safe because no step that writes comes after the voter has been started.

**Since then** a laggard [keeps a seal](bugs/K2-laggard-restarts-beside-a-dead-voter.md), and this is left for machines that can keep none.

What still waits is in [the guarantees](../docs/guarantees.md#where-the-cluster-waits).
