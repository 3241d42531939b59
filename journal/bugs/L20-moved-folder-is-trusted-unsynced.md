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

It is not noticed if single files are replaced in a folder that stays where it is. Whoever does that must run `sync`.

## Test

`MovedFolderTest`.

## Cost

One sync for each file, at the first start after a copy and at the first start of this build. The folder has three more
empty files, which earlier builds ignore.
