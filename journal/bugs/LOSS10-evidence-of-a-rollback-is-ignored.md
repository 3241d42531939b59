# LOSS10. After a rollback, the evidence was ignored

Found by an independent check of the limits that the documents admitted: the two `known-right-disk-*` scripts, and
`known-snapshot-from-before-the-first-upload-sells-again`.

## How it showed

A leader returned on its own disk to voters that had gone back, and gave up five sales that it had served, with no alarm.
And disks from before the first upload took an unmounted share for a new archive, and sold a seat again.

## Cause

After a reboot a node knew of commits only through its checkpoint, which is written once a second. An empty place was an
answer unless a note said otherwise, and the note was on the disks that had gone back.

## Fix

- `log/synced` has the last commit that the node knew of. Each append takes it to the disk, and so does the first tick
  without one. A start treats it as it does a seal's commit: no leader and no vouch cuts it.
- While a voter's vote waits for the archive, an empty or foreign folder is no answer. Only an ancestor's archive is, since
  it shows that the place is the right one.
- `--accept-loss` is refused if a voter to whose longer log this one has pledged itself is silent.

The first version said so of every empty place, and `ShortTortureTest` (seed 668868027) then found a cluster that never
healed from a power cut before its first upload. A bucket that is away does not answer, so an empty one counts. And a
voter claims an empty folder, with `.kestrel` in it, as soon as it is confirmed and knows of no archive
(`FirstUploadTest`).

An alarm for every cut after a reboot was weighed and dropped: each power cut under load would raise it.

## Test

`LastWritesTest.itKnowsOfItsLastCommit`, `SilentArchiveTest.norDoDisksThatHaveNoNoteOfAnArchive`, and
`PledgeTest.noLossIsAcceptedFromAShorterLogThanASilentBasesUntilThatIsDeclaredDead`.

## Cost

One more sync when a voter falls idle. Turning on an archive in a folder across a reboot of every machine needs
[one step by hand](first-start-with-an-archive-waits.md).

## The last milliseconds

A client is answered before the mark of that commit is synced. A power cut just then, and a rollback of the majority,
left a `kept` copy and no alarm. The returning disk holds the same bytes whether the power failed before the answer or
after it, so this was first thought to need a third sync for every commit. But the cluster's log can tell instead.

A leader that a trusted majority elected holds every commit, so whatever it replaces never committed. By rule 3, any
other election needs the vote of every voter, at the default tolerance. So a commit is lost in silence only if the node
of each right disk voted from an older one. Such a leader now names its electors in its first barrier. A node that has
cut a suffix looks for that barrier once it has caught up (`UnsettledSuffix`). If it is named, by a leader whose log was
behind the suffix, then that vote was not this disk's, and the copy is `lost`. A plain power cut raises no alarm, since
the winner is behind nobody. No rule of voting changes.

| Option, weighed by argument | Verdict |
|---|---|
| Sync the mark before each answer | Half as much again for every commit, and a follower's disk would still not know. |
| Count the nodes that barriers call unsealed | Reboots in turn, within one term, look the same. |
| Look for a barrier with another boot id than this process's | A restart between the vote and the cut raises a false alarm. |

`RightDiskTest.ifItHasLostThatTooItKeepsACopyOfThemAndRaisesTheAlarm` was the expected failure, and `CutSuffixesTest`
has the cases with no alarm. It costs about 30 bytes a voter in one barrier after a power cut. The alarm is false if a
node ran on a snapshot during such an election, and then gets back a disk whose end never committed.

It was missed if the first leader of the old disks died between its first entry and its barrier: that entry made the next
leader look ahead of the suffix. Now a term counts only once it has a barrier or a batch.
`CutSuffixesTest.alsoIfTheirFirstLeadersDiedBeforeTheirBarriers` was seen to fail. The price is a false alarm if a trusted
majority replaces a leader with an uncommitted end, takes no append, and loses its power before that node is back.

It is still missed in two cases. A leader of `d09e3105` names no electors, and its barrier is that of a leader whose
voters had rebooted in turn. `CutSuffixesTest.orIfThatLeaderRanThePreviousRelease` is the expected failure. And below the
default `--rollback-tolerance` the old disks need no vote of this node, so its log is that of a plain power cut which it
returned late from. `norDoesAnElectionWithoutItWhereNoOldDiskIsExpected` requires silence there. Both keep the copy.

For the second, the alarm was tried for any leader with unproven electors, with or without this node. Then
`RightDiskTest.alsoIfTheToleranceIsSoLowThatTheOthersNeededNoVoteOfIts` passes, and the test of silence fails. No rule can
pass both: the right disk has an end that it does not know to be committed, the others lack it, and all have rebooted,
whether that end was rolled back or never arrived. A synced mark on the leader does not help a follower's disk. Only a
second round for each commit would. The try was not kept, since it reports a loss after a plain power cut under load to
operators who keep their word that no disk goes back. So that test is expected to fail.

## What is left

- If a majority went back unnoticed and took appends, both forks have one history id. No node knew of the fork when it
  was made, so none could draw another.
- A silent voter cannot be told from a dead one, so `--accept-loss --parent-dead` goes on without it.

The first is an expected failure of `RightDiskTest`, and needs a silent rollback of a majority.

For the id, compare a power cut with a rollback of every disk to that same moment, after a reboot and with no archive.
Every voter has the same bytes in both, so it can draw a new id in the second only by drawing one at every power cut.
That prevents no loss, but would stop the clients that hold a lost position.

[A first try](../paths/history-at-a-power-cut/automatic-vouch.patch) lets nobody stand without a trusted majority, and has
the best log vouch for all once every voter is back. The expected failure then passes. It is not kept, for these reasons:

- Seen in `RightDiskTest`: the alarm above is no longer raised. The right disk takes the fork for an operator's true word.
- By reading: a caller that sends `Kestrel-History`, as the guide says to, is refused after every power cut.
- By reading: a vouch needs every voter on this release, so a power cut during an upgrade would stop the cluster.
- By reading: a sole voter, or a cluster in containers, gains an ancestor at every start, in every status and seal.

None of these proves it impossible. The next try needs a cause of its own for such a fork, a header that is accepted up
to `sharedThrough`, and a bound on ancestors. It has to go through the model and the simulation, which this one did not.

## Later: the evidence always counts

Both tries above that ended in silence were taken up after all. A false alarm costs an operator a look at one file, and a
missed one costs a sale.

- **Any leader with unproven electors raises the alarm** for a suffix that it lacked, with or without this node's vote.
  The alarm says "possibly committed", which is true. It is false after a plain power cut under load, if the others
  could elect a leader before this node was back. `CutSuffixesTest.butAnElectionOfUnprovenDisksWithoutItDoes` is the
  test of silence, reversed, and failed before the change.
  `RightDiskTest.alsoIfTheToleranceIsSoLowThatTheOthersNeededNoVoteOfIts` is no longer expected to fail.
- **A vouch on a copy of a folder proves the original old, at any address.** The address had told a move from a drill,
  but a node can move to a new one. A drill now needs its own `--seal-dir`. `SealerTest.soIsTheOriginalAfterAVouchOnACopy`
  and the two drill tests after it, which were reversed, failed before the change. The seal still has the address, for
  e82adefd.

The history's id after a rollback that nothing witnessed is no longer a bug with a test, but
[an assumption](../no-witness-of-a-rollback.md).
