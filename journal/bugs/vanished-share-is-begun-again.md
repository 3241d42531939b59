# A share that went away in mid-turn was begun again on the local disk

## How it showed

A tester of the archive let the share turn into an empty folder, again and again, under light load and with an interval of 100 ms. Within 4 and
51 such outages the whole log was uploaded to the bare mount point. Every status called the archive current, while the real one stood still.

## Cause

[L12's fix](L12-vanished-archive-restores-nothing.md) looks for the archive when it lists it. A put that followed the listing made whatever folders
it lacked. If that was the mark of the end, the next listing found an archive that only lacked its segments, and mended it.

## Fix

`FolderStore` remembers which archives it has listed or written to, and a put into one that is gone fails. Only the archiver lifts that, once
it has found the place empty and has no note of an archive there.

## Test

`VanishedFolderTest` fails without the refusal.

## Cost

None.

## A put that was making its folders

`ArchiveTest.anArchiveThatHasVanishedIsReportedAndNotBegunAgainUnasked` later failed once on a busy machine. A put looked for the archive, and then made its
folders with all their parents, with a sync after each. A share that went away in between was begun again. Now each level is made alone, and the archive's
own folder never. `VanishedFolderTest.norByAPutThatWasMakingItsFolders` forces that race.
