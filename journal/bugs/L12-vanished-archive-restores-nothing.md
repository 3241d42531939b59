# L12. An archive that vanished from an idle cluster was written to, and restored nothing

## How it showed

The archive's place was emptied while no append arrived. The status kept a lag of 0, a checkpoint of the index went into
the empty place, and `restore` made an empty cluster of that, with exit code 0.

## Cause

The archiver did not list when it had nothing new. The uploader of checkpoints found none, so one was due. A reader took
a history's folder with no log for a log with no entries.

## Fix

The archiver lists at every turn, and shows a vanished archive as lacking everything. No file of a checkpoint is stored
unless the archive has a mark of its end. `--check` and a plain `restore` refuse an archive with no such mark.

## Test

`ArchiveTest.anArchiveThatVanishesFromAnIdleClusterIsMissed`, and
`IncompleteArchiveTest.aPlaceWithCheckpointsAloneIsNoArchive`.

## Cost

An idle voter makes two listings in every interval.

## Review

By reading, nothing was found against the fix.
