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

What still waits is in [the guarantees](../docs/guarantees.md#where-the-cluster-waits).
