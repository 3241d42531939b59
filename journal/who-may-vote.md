# Who may vote, stand and condemn a log

**Problem.** On `a69ddc4f`, eight bugs ([L1 to L8](bugs)) gave an acknowledged position to another event. In each, a node counted on the strength of something that was
no longer true, and in most, some node held proof of that.

## The design

No message is new, and a status has one more field at its end. Each kind of proof is turned into one of a few things that outlast a restart, most of which [the earlier rules](seal-and-floor.md) already respect.

| Proof | Becomes | So that |
|---|---|---|
| A seal names a commit that the disk lacks | A **floor** | Nobody who hears this node stands without that entry, and it votes for no such log |
| A seal names an entry that the disk had stored, and no commit | A **forgotten entry** | Nobody stands without it if a majority may have held it |
| The same seal names that commit's contents | A **witness** | The node is never confirmed by a leader that lacks it |
| A new history was begun from a log | A floor, and a seal for those that agreed | Nobody stands without that log, and they may restart |
| The log says that a node started elsewhere | An **unsealed start**, now with boot ids | Its earlier seals and processes are discounted |
| A node that leads alone meets voters that it never heard of | A **mark** of lost data | It never leads alone again, and they judge its log |

- **Who votes.** Replies are discounted by the empty disks plus the tolerated old ones. A process is trusted *since* an entry, and a later start of its node ends that.
  Trust does not cross into a new history, except for the processes that agreed to it. A log that names another owner is never opened.
  A node that may have gone on alone since the candidate's log ended counts only if it is trusted.
- **Who stands.** Not a node below any floor that it hears of, unless a majority of confirmed processes backs it, or of sealed ones if that floor is not from a disk that its seal proved old. Nor one whose log is disputed or names no owner and is not yet backed, nor one that votes alone and has not yet asked.
- **Who condemns a log.** Only a majority. A node whose own log knows too few voters takes the others' word for who they are, and so does `--accept-loss`.

A process that finds its standing false **forfeits** it: it drops its seal and starts again in the same process, with a new boot id. It does not exit, since the barrier that superseded
it may never commit, and it may be all that is left of its node.

## Options that lost

| Option | Why not |
|---|---|
| Mark a disk that its seal proves old as having lost data | The model loses an entry within 70,000 walks. And two voters that heal by themselves would stop. |
| Make the seal's last *stored* entry the floor | Safe, and it passed every script. But a leader's last entries may be on no other disk, and then no log ever gets that vote. `RandomFaultsTest` stopped for good on seeds 51, 74 and 82. |
| Forbid candidates that have lost data | After a power cut, one may be the only voter that can be elected. |
| Require the newcomer in `--voters` before a sole voter adds it | Growing would need a restart of the only voter, and the old command line can come back with the old disk. |
| Let a leader confirm a superseded process again | Its barrier would make it trusted at once, before it had caught up. |
| Have the voter that a removal leaves alone ask its `--voters`, as a sole voter does | It fails when that list is out of date. Waiting for an operator never does, and is needed only after a reboot within the removal. |
| Know the witness by its index and term | Old disks use their terms again. |
| Believe any heartbeat that names a commit which a sole voter lacks | `MessageFuzzTest` marked a healthy disk as lost. The sender must be in the node's history. |

A wrong guess: a floor on the old disk alone is not enough. The status then still advised vouching for the other two voters, who would have gone on without it. So a floor that
a voter merely hears of also keeps it from standing.

## Evidence

[The model](paths/rejoin-seal/README.md), with random walks of 160 steps:

| Without this rule | An entry is lost after |
|---|---|
| Empty disks are added to the discount | 8,400 walks |
| A seal's proof is kept | 1,800 |
| A running process can be superseded | 55,000 |
| It gives up its standing and seal when it learns that | 295,000 |
| A sole voter asks the others | 240 |
| A forgotten entry counts, where seals know of no commit | 4,000 |
| The voter that is left alone must be trusted | A script. A million walks did not get that far, so those with the rule prove little. |

With every rule, nothing was lost in 300,000 walks for each of ten clusters. The model has no histories and no files, so it does not cover L3, L4, L5 and L7. It lets disks beyond the tolerance go back
only when their seals know the whole log to be committed, or, in two of the clusters, know of no commit and no other disk is bad. A woken process counts among the old disks until it starts again.

The seeded simulation runs the real core and rules through each fault (`LostSaleScenariosTest`), and replaces and wakes processes at random. Its disks are stand-ins, so the owner of a log,
the seal's file and the step into a new history are tested on JRaft, with real files.

Three voters went from `a69ddc4f` to this build, back, and forth again, one at a time and under load, with reboots and emptied disks on both builds in between. Commits went on after each step,
and every acknowledged append kept its position. That was one run by hand. In the suite, `CheckpointTest`, `SealerTest` and `SupersededProcessTest` hold the earlier layouts.
The move was repeated by hand, without load, once the status had gained its field.

## What no rule can fix

In each case, the nodes that decide hold and hear exactly what they would after a harmless history, in which they must go on.

| Case | The harmless history that looks the same |
|---|---|
| Too many disks are old, or old and empty, and no running voter's seal shows it | A power cut at the moment of the snapshots |
| The same, but a minority's seals name a last entry that they never heard was committed, and the other voters answer without it | The leader sent that entry, and lost its power before it had synced it. Only the tolerated disks went back. |
| A sole voter's old disk, with no seal that shows it, no other node on its command line, and no caller | A cluster of one that has restarted |
| Every voter of an earlier membership has missed or forgotten its end, their command lines are as old, and no later voter calls ([more](bugs/old-disks-revive-earlier-voters.md)) | A power cut before that change |
| Old disks are vouched for while the voter whose seal would prove the loss is away. It can only say so afterwards. | The same word, given for current disks, while that voter is dead |
| The same, and that voter's disk is emptied before it returns | It was a fork, which an operator has given up by emptying it. It must heal. |
| A sole voter's foreign log with no owner and the right terms, beside a checkpoint of an earlier release and an index that has no event in its files | The node's own log, with events that came after those were written |
| An operator vouches for an old disk that no seal has proved old | The same word, given for a current disk beside a dead voter |
| An operator vouches for a copy, and the original then meets a voter that was away | The third voter died, and the copy was never made. Neither of the two has the barrier that would say otherwise. |
| A machine is restored with its memory | A process that was paused |
| An operator accepts a loss | None is needed: that is the order, and the history id changes. |

Among several voters such a log does not pass, since [their barriers differ](bugs/L5-foreign-log-wins-the-election.md#where-the-chain-cannot-tell).

One wait has no cure either. An emptied fork's seal gives it a floor that no log reaches. If the others need its vote, since one of them has rebooted or is away, they hold and hear
what they would if that entry had been committed on the emptied disk and on the other one, which then went back. They must not go on. Emptying the node once more, and restarting
the others, ends it. So does accepting the loss, which the status names.
