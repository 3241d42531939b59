# Spares

**Problem.** In a check of sick and lost machines, voters died 30 s apart beside two complete, idle read replicas, until sales stopped. Only an operator changed the
voters, and a replica's folder was refused, so a replacement copied the whole log: 6 to 24 hours at 30 billion events. Every earlier change to the rules of voting had
lost a sale, so the aim was to make none.

## The design

To the rules, a spare is an empty newcomer that happens to hold committed entries. [The model](paths/rejoin-seal/README.md#spares) could always reach that state, since
any prefix of a leader's log may be delivered to a marked node. So the swap is `member replace` as it was, and three things are new: who asks for it (`SwapPolicy`), how a
replica's folder becomes a voter's (`SpareFolder`, `Invitation`), and two notes in the log (`MembershipNotes`). `Quorum`, `Campaign` and `Rejoin` are untouched.

## Options

| Question | Option | Result |
|---|---|---|
| What a spare runs as | A Raft learner all along | No restart, but the leader sends it the log, and it serves no reads. |
| | **A read replica, which restarts within its process** | Chosen. The node did so already, for a new history. |
| The checkpoint, without which Raft reads the whole log | The spare keeps its own | A second copy of that logic, on the replica's path and in its copies of files. |
| | **The inviting voter's,** with the fingerprint of its entry | Chosen. A log with that fingerprint is the same up to there. |
| Who calls | The leader tells the spare | An emptied or rolled-back spare would need a second path. |
| | **The spare calls every voter, twice a second** | Chosen. The answer covers all three cases, and each voter knows the spares before it leads. |
| Who remembers a swap | The spare, which repeats the command | Its old disk would ask again after the swap was called off. |
| | Nobody: the next leader decides anew | If the old voter returns meanwhile, the spare is left as neither replica nor voter. |
| | **A note in the swap's first barrier, and in checkpoints** | Chosen. So spares need entry format 6: `e82adefd` would drop the notes from its checkpoints. |
| A spare whose swap is called off | It stays `joining`, as the last choice | Built first. It served nothing, and fell behind until its folder was emptied. |
| | **It becomes a replica again** | Chosen after [an independent check](check-of-spares.md). A replica already sets aside entries that never committed. |
| Which disks hold a swap back among five | Those that the leader replaced | The proof does not care who removed a voter. |
| | **Every former voter's** | Chosen, and checked again just before the joint entry, since an operator's change can overtake a swap. |
| Counting silence | The leader alone | Each change of leader would start the five minutes again. |
| | **Every voter, while it has a leader** | Chosen. Without the condition, a node that had been cut off would find all others overdue. |
| Spares in the count of read replicas | Counted | Each swap would show as a dead replica for an hour. So voters list them apart. |
| The chart | A StatefulSet of their own | Once a spare votes, two budgets and two rolling updates could each take a voter at once. |
| | **Further pods of the voters' set** | Chosen. A replaced voter's pod is never ready again, so it returns as a spare under a new id. |

## Evidence

| Check | Result |
|---|---|
| The model, where any spare may get any committed log at any time | Nothing lost in 20,000 walks for each of seven searches. Without the mark, a replaced spare on its old disk and one old voter elect an earlier membership. |
| `SpareScenariosTest` | That loss, with the real core, and its absence. Six second faults, each at 25 moments of a swap. |
| `RandomFaultsTest`, with a silence of 200 ms and three spares | 400 seeds each for three and five voters. The suite runs 100. |
| Five processes on four busy cores, four buyers over HTTP, one run each | The spare voted 2.2 s after the decision, with 0.1 and with 5.1 million events. The longest gap between commits was 41 and 54 ms, against 34 and 38 before. |

**Not measured:** a larger log, or a swap at the peak rate. The swap reads none of the log, but the spare opens its index again, as at any restart.

**Not shown:** that a second swap among five loses a sale without the operator's word. That rule rests on [the earlier search](three-to-five-voters.md#evidence), and the tests
show only that it is kept.
