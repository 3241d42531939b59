# L10. An interrupted backup passed for a whole one

## How it showed

A first `kestrel backup` was killed. `--check` passed, and `restore` gave 68 of 200 events with exit code 0.

## Cause

A run marks the end last, but a reader asked only that the log reach the mark. With no mark, any log does.

## Fix

`Archive.requireFinished` refuses a backup that has no mark, or goes on beyond its mark. `--check` and a plain `restore`
call it, and the refusal names `--through`. The next run that finishes ends it.

A mark of "running" would have done too. This way needs no new object, and also knows the interrupted backups of
`a69ddc4f`. A run that is killed before it has stored anything leaves the earlier backup, which is whole.

## Test

`IncompleteArchiveTest.aBackupIsUnfinishedFromARunsFirstSegmentUntilItsEnd`, and
`BackupTest.aRunThatWasCutOffBeforeItsLastStepIsRefusedUntilAnotherFinishes`.

## Cost

`--check` and a plain `restore` fail while a run is storing segments in the same place.

## Review

It held. A backup by `a69ddc4f` was checked and continued, and that build continued it again. By reading: a later run
that is cut off leaves segments beyond the mark, a copy that breaks off in `log/` falls short of the mark, and one
without `ends/` has none, so each is refused. A later run that has stored nothing leaves the earlier backup, with its
own date.
