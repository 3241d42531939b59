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

Going by the seal lost: every reboot would then sync every file, and a read replica has no seal. `syncfs` lost too,
since it waits for other programs' files.

Any other start syncs the files that have changed since the one before.

## Test

`MovedFolderTest`.

## Cost

One sync for each file, at the first start after a copy and at the first start of this build. The folder has three more
empty files, which earlier builds ignore. Each start looks at the change time of every file, and syncs once more those
that the last run wrote. That makes the start after a long run slower, which was not measured.

## Review

At first, files that were replaced in a folder that stayed were not noticed. `rsync` does just that when it moves a
folder back, since it leaves `placed` alone. A power cut then took a segment of a node that had served:
`MovedFolderTest.soDoFilesThatWereCopiedIntoAFolderThatStayed`. The start now also goes by each file's change time. A
file that is replaced while the machine's clock is set back to before the last start is still missed.
