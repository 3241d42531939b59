# A killed import forgot that a record was due

**Found by** an independent check of interrupted commands. An import was killed among the records that follow a file's last event. `--status` named that event, and the guide said to give only the
later files. That run succeeded with one rule of two, and 4,418 closed keys of 6,004. The cluster then sold a seat twice.

**Cause.** Only a run that came to its own end noted that a record was due. A kill, a power loss and a full disk passed that by.

**Fix.** A full batch is ended by the next line, which shows whether a record follows. `RecordsDue` notes each such end before its batch is written, so the note is there wherever a crash leaves
the log. That needs no `more`, so it also holds for other stores' sources. The batches and the hash are the same as before. That a source is an export is now noted at its first line.

**Not taken.** Refusing every source that begins just after a killed run's last event. It is simpler, but it refuses a sound `--export --after` too.

**Left.** A run knows nothing of lines that it has not written. If it is killed before it has written any of a file's first records, and that file is then left out, nothing shows it, as with a file that
was never given. The guide now says to begin with the file that has the folder's last event. Such a run has [since been made to leave a note](../stating-what-may-be-lost.md#the-end-of-an-import).

The note is in a file of its own, so one that an earlier build of this format left in `source-end` is not read.

**Test.** `ImporterTest.aSourceThatBeginsAfterTheLastEventIsRefusedOnlyIfACutLeftRecordsOut` cuts the power at each operation. Without the fix, folders with 64 and 129 keys of 150 took the later events.

**Cost.** One small synced file for each sync of the log that has such an end. Not measured.

## Review

An independent check found two sound sources that were then refused. One began with the end of a follow-up, which does not say where it lies and so was taken before the debt was noted. In the other, such
a line was wrong and was removed, but it had already ended its batch. A record that has come now counts, and an end is judged first. `aSourceThatBeginsWithTheEndOfAFollowUpIsTakenAfterARunThatFailedThere` failed for both.
