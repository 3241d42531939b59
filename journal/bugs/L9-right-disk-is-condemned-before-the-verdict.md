# A rolled-back majority condemned the right disk

## How it showed

It was known by reading, and had no test. On whole nodes, two disks of three went back to before four sales, were vouched for,
and went on. The third returned, set its sales aside in `log/damaged`, and served as if nothing had happened. A developer also
followed three leads from reading:

- **A checkpoint from before the fork.** Raft cut the sales off as uncommitted, and no copy stayed, though the seal knew better.
- **A voter that was added after the snapshots.** The wrong disks never gave way to it, so they outranked it after the verdict.
- **A voter that is down at the verdict** keeps its seal. With every right disk back, the cluster waited.

## Cause

Any majority condemned any log. What a voter knew to be committed was only its checkpoint, which is up to a second old. And a
voter with the verdict looked for a better log only among the voters that its own log names.

## Fix

Before a voter sets committed batches aside, `LostCommits` asks which side has lost what.

| Where the logs part | Finding |
|---|---|
| The majority has the later term | Its leader lacked a commit. The voter keeps its log, serves nothing, and says so. |
| Otherwise, with an archive | The same, until the archive holds the majority's entries beyond that point. Meanwhile the voter lists the archive and shows its end to the others, who judge it by their own logs. |
| Otherwise | This log is taken for the fork, and heals as before. |

A commit that a matching seal names now counts as known, for Raft's refusal to overwrite it and for the comparison. A voter with
the verdict also asks the voters that call it.

The majority does not stop on one voter's word, since any stray disk could then stop a healthy cluster.

The third lead is no loss, and stays. That seal proves a commit which the right disks lack, and cannot say that no sale came
before it, so the cluster must not go on as if nothing had happened. An accepted loss keeps every sale of the right disks, and
the guide says how to avoid it.

## Still open

Each has a test in `RightDiskTest` that is expected to fail. In both, the voter holds and hears what it would after another
history, in which it must give way.

| Case | The history that looks the same |
|---|---|
| The majority's term is not the later one, and there is no archive, or that had none of the lost entries and has since taken the majority's. The events go to `log/damaged`. | This voter followed a leader of old disks. Promise 9 has that log repaired by itself, and `HealingTest` and the fault run plant just such a fork. To keep every fork would end this case, at the price of that promise. |
| Its checkpoint is from before the lost batches, and its machine has rebooted. They are cut off. | Its last entries never committed, as after any power cut under load. Only a sync of the commit index before each answer would tell. |

A log that names no owner, or whose chain is broken, is set aside as before.

## Test

In `RightDiskTest`, each of these fails without its part of the fix: `itKeepsItsLogIfALaterLeaderLackedItsCommits`,
`withAnArchiveItWaitsForThatAndTheLossIsAcceptedFromItsLog`, `itsSealKnowsOfTheCommitsIfItsCheckpointIsFromBeforeTheFork` and
`anAcceptedLossGoesOnFromAVoterThatWasAddedAfterTheSnapshots`. `butAForkGivesWayOnceTheArchiveBacksTheMajority` holds the other
side, and `besideAVoterThatWasDownAtTheVerdictTheLossMustBeAcceptedAndNoSaleGoes` the third lead.

## Cost

- Such a voter stays out until an operator acts, so the cluster has one voter less. It may have promised to vote as if it held
  the majority's entries, so by reading, going on from it can take an accepted loss even if more right disks return.
- With an archive, a forked or forged log heals only after an upload and a listing, and not while the archive is away.
