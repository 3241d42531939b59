# An interrupted restore could not go on, and a refused one spoiled a finished folder

**How it showed.** An independent check of restores. After a `kill -9`, a node that was started on the folder said to run the restore again, which then said that the folder was not empty.
A kill during the first write did the same. And `restore --dir` over a finished folder of another restore was refused, but left that folder unfinished.

**Cause.** The node writes `synced` before it looks at the mark. The mark's own draft counted as a foreign file. The mark was emptied before the kept log had been compared with the source.

**Fix.** Both files are expected. A finished mark stays until the next is written, since it names the log's end and so matches no log that has changed.

**Tests.** `BackupTest.aRestoreGoesOnAfterAKillAtItsFirstFileAndAfterANodeWasRefused` and `aRestoreThatIsRefusedLeavesAFinishedOneFinished`.
