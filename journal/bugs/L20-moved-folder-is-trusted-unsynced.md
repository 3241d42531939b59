# L20. A voter counted for files that were never synced

## How it showed

A stopped sole voter was moved to a new disk with `cp -a`. It started, and acknowledged a sale. The power then failed,
and its whole log was gone. With three voters, one disk was lost so while another was wiped, and the cluster stopped for
good.

## Cause

A start read what the page cache showed, and synced only the last segment. It took every other file to be on the disk,
which holds only if a node wrote it there.

## Fix

Before it opens anything, a node syncs its log, its index and the files beside them, unless it has done so in this very
place. `FolderSync` knows that by the change times of two empty files, `placed` and `log/placed`, which no copy can
keep.

A voter that has no seal syncs them all in any case. The seal alone is not enough, since a read replica has none, and a
folder can be replaced under one. `syncfs` lost, since it waits for other programs' files.

Any other start syncs the files that have changed since the one before.

## Test

`MovedFolderTest`.

## Cost

One sync for each file, at the first start after a copy, at the first start of this build, and at a voter's first start
after each reboot. The folder has three more empty files, which earlier builds ignore. Each start looks at the change
time of every file, and syncs once more those that the last run wrote. That makes the start of a large log slower, which
was not measured.

## Review

At first, files that were replaced in a folder that stayed were not noticed. `rsync` does just that when it moves a
folder back, since it leaves `placed` alone. A power cut then took a segment of a node that had served:
`MovedFolderTest.soDoFilesThatWereCopiedIntoAFolderThatStayed`. The start now also goes by each file's change time.

A clock that was set back defeated that, even after a reboot. A voter with no seal now goes by no clock:
`MovedFolderTest.aStartWithNoSealGoesByNoClock` lost a segment without that.

## The second fix

A file was still missed if it was replaced while the clock was set back, and the node was a read replica or had its seal.
Now no time is compared with another. The file `synced` lists a hash of the name, inode and change time of each file that
a start has synced, and the next start syncs whatever is not listed. It replaces the three `placed` files, and earlier
builds ignore it. `MovedFolderTest.norDoesOneThatStillHasItsSeal` lost a segment without this.

## Review of the second fix

By reading, a copy, a hard link, a rename and a changed symbolic link each give a new stamp, and a note that is lost or
torn only costs syncs. Its script still passes. `MovedFolderTest` only gained a case, and keeps every assertion.
