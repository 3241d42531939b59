# Waiting for the archive before an election

## The problem

Every disk goes back to a snapshot, and the archive is away. The voters waited ten seconds, served, and sold a seat again. They
stopped only once the archive was back. `BehindTheArchiveTest` showed it as an expected failure.

[The first account](bugs/L9-cluster-behind-its-archive.md) said that no fix was possible, since a power cut that also takes the
archive looks the same. That was a wrong guess about what is owed. Such a cluster has no sealed majority, and already waits for
every voter or an operator. It can wait for one thing more.

The same ten seconds were paid where they bought nothing. With the archive and one voter down, a restart of the leader's process
stopped commits for 9.8 s, where it took 1 s with no archive.

## The rule

A voter that starts neither stands nor votes until the archive has answered, a leader has named it, its seal says that it was
past this point, or it has agreed to a new history. Whatever end of the archive it has learnt, some voter must hold.

| Option | Outcome |
|---|---|
| Only hold back *standing*, as before | Unsafe. A sealed laggard stands, two rolled-back voters elect it, and no majority was sealed. `SilentArchiveTest.aSealedMinorityIsNotEnough` is that case. |
| Count sealed voters in the pre-vote, and let the candidate ask the archive | The candidate's listing may be from before the rollback, so it needs a rule for how fresh that is. |
| Make the archive's end a floor of the rejoin rules | It would do, but a floor also stands in for an acknowledgement and outlives its cause in the peers' pre-votes. The quorum rules would have to be checked again. |
| **Hold back the vote too** | Chosen. With no trusted majority, an election needs every voter, so one that waits is enough. No quorum rule changes. |

A sealed voter whose seal does not say "compared" ran without an archive, or on the release before. It waits for one failed
call or ten seconds, as all did. Making it wait for good would turn a mistyped `--archive` into an outage of a sealed majority.

Being named by a leader is enough because each voter that elected it had passed the same rule. Without that, a reboot during an
outage of the archive would leave a healthy majority unable to replace its leader.

## The verdict needs no election

Before, a log that lacked the archive's end stood if a majority lacked it too, only so that a leader could find the loss. That
election gave the wrong disks barriers of a later term, and [several bugs](bugs/L9-wrong-disks-outrank-the-right-one.md) came of
those. Now such a log never stands. If every voter answers and lacks the end, each takes the verdict, with its log untouched.
If one is silent, the rest wait and say so: an empty disk and a laggard are a majority too.

This removed `MAJORITY_LACKS_IT`, the timer that let a voter serve, and three special cases in the archiver's turn. A voter now
simply lists the end, and shows it to the others, twice a second while it has no leader or does not serve.

I had hoped to delete the rules by which wrong disks give way, and the file `behind-archive`. They stay, since wrong disks can
still have a leader: a run without `--archive`, a snapshot from before the archive began, or a copy of the cluster that
writes to the same place.

## The archive's identity

An unmounted share and an emptied bucket answer, and say "nothing". The identity that tells them from a new archive is the
history and the place.

| Option | Outcome |
|---|---|
| A random id, stored in the archive | An empty place has none, so it cannot tell "emptied" from "moved to a new place". Every move would need a command. |
| Only the file `archive-seen`, as before | A voter on an empty disk has none, and began the archive again on its own disk. |
| A note in the log, kept in the checkpoint | A second store beside `archive-seen`, which folders of earlier releases have anyway. |
| **A note that every barrier repeats, kept in `archive-seen`** | Chosen. Each start needs a barrier, so each voter hears it before it may upload. It is how the entry format travels. |

It costs two things. Deleting `archive-seen` no longer begins an archive again in the same place. And voters that each have a
folder of their own need different paths, since an empty one at the noted path looks like an unmounted share.

A voter without `--archive` does not wait, whatever the log says. Otherwise an archive could never be turned off without a
further command, and a note that says so would flap while only some voters have the setting.

What is left: a snapshot from before the archive's first upload knows of no archive, so it takes an empty place for an answer.

## After a vouch

Every vouch now begins a history, and an archive belonged to one. So each vouch would have ended the archive until somebody
chose a new place, and the whole log had gone up again. A history that comes of plain vouches carries its ancestor's archive on
instead, if that is a beginning of its own log. It first stores its lineage under `histories/`, which a restore needs anyway to
name all its ancestors. If the archive goes beyond the fork point, the vouch was wrong: the cluster writes nothing there, and warns.
It does not stop, since its new history has already stopped those who saw more.
