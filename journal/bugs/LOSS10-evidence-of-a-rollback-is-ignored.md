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
- `--accept-loss` is refused once if a voter to whose longer log this one has pledged itself is silent.

The first version said so of every empty place, and `ShortTortureTest` (seed 668868027) then found a cluster that never
healed from a power cut before its first upload. A bucket that is away does not answer, so an empty one counts. And a
voter claims an empty folder, with `.kestrel` in it, as soon as it is confirmed and knows of no archive
(`FirstUploadTest`).

An alarm for every cut after a reboot was weighed and dropped: each power cut under load would raise it.

## Test

`LastWritesTest.itKnowsOfItsLastCommit`, `SilentArchiveTest.norDoDisksThatHaveNoNoteOfAnArchive`, and
`PledgeTest.noLossIsAcceptedFromAShorterLogThanASilentBasesUntilTheOperatorHasBeenTold`.

## Cost

One more sync when a voter falls idle. Turning on an archive in a folder across a reboot of every machine needs
[one step by hand](first-start-with-an-archive-waits.md).

## What is left

- A client is answered before the mark of that commit is synced. A power cut within those milliseconds, together with a
  rollback of the majority, leaves a `kept` copy of the last batches and no alarm.
- If a majority went back unnoticed and took appends, both forks have one history id. No node knew of the fork when it
  was made, so none could draw another.
- A silent voter cannot be told from a dead one, so a repeated `--accept-loss` goes on without it.

The first two are expected failures of `RightDiskTest`, and both need a silent rollback of a majority.

For the id, compare a power cut with a rollback of every disk to that same moment, after a reboot and with no archive.
Every voter has the same bytes in both, so it can draw a new id in the second only by drawing one at every power cut.
That would prevent no loss, and it would stop each reader whose checkpoint lies among the last commits. It was not built.

For the alarm, the returning disk holds the same bytes whether the power failed just before the answer or just after it.
Only a third sync, of the commit's mark before each answer, would make them differ. That buys an alarm for events of
which a copy is kept anyway, at half as much again for every commit. It was not built.
