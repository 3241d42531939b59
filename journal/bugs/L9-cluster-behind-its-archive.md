# L9. A cluster that was behind its own archive sold the seat again

## How it showed

Every disk went back to a snapshot, while the archive kept twenty later sales. The cluster warned, and sold the same
seat again in the same history. If only rules and closed keys were lost, it did not even warn. If the archive also
lacked its first segment, the cluster filled the gap with its own entries, and deleted the only copy of the sales.

## Cause

The archiver compared positions, which rules and closed keys do not take, and its finding was only a warning. The
uploader compared only the entry before the first gap, and deleted whatever its new segment covered by index.

## Fix

- `LogComparison` holds every listed segment against the log, also beyond a gap. A voter uploads only if it holds the
  last of them, and deletes only segments that it knows to be its own. `kestrel backup` fills a gap only from a cluster
  that leads to the backup's last entry.
- `LossJudge` finds a loss if the log has another entry than the archive, or if the archive is beyond what the leader
  has committed. It goes by entries and chains.
- A voter serves only after a first look at the archive's end, or after ten seconds of silence.
- With proof, `LossGuard` writes `behind-archive`, and the voter restarts its runtime *withdrawn*: it counts as having
  lost data, and no leader can confirm it. So the cluster loses its leader, and the usual `--accept-loss` begins a new
  history. The voter shows its proof to the others, and each judges it by its own log. A verdict ends by itself only if
  the log comes to hold the entries after all.

Fetching the lost entries back from the archive was rejected. The archive lags, so later sales may be gone too, and
clients must be told by a new history.

What is left: while no voter reaches the archive, a cluster that was rolled back serves, since nothing else shows the
loss. It stops once one does. No fix is possible: each voter then holds and hears exactly what it would after a power cut
that also took the archive down, and promise 12 requires those voters to serve. Promise 10 leaves the case out for that
reason. `BehindTheArchiveTest.aVoterThatCannotReachItsArchiveDoesNotSellTheSeatAgain` shows it, and is expected to fail.

## Test

`BehindTheArchiveTest`, `ArchiveTest.aClusterThatHasFallenBehindItsArchiveSaysSo`, and the two tests of a rolled-back
log in `IncompleteArchiveTest`.

## Cost

A voter with an archive is ready three listings later, or up to ten seconds later if the archive does not answer.
`behind-archive` is a new file, and `ARCHIVE_END` a new call between voters. `a69ddc4f` ignores the one and refuses the
other, so a voter of that build goes on serving.

## Review

Three holes were found, and closed. Each test was seen to fail without its fix.

- **One damaged note stopped a healthy cluster.** `behind-archive` stayed after an accepted loss. Once damaged, it was
  read as a proof that reaches beyond any log, and shown to the others, where each leader in turn believed it. Now the
  note of an earlier history is deleted, and a damaged one binds only its own voter.
  `BehindTheArchiveTest.aDamagedNoteStopsOnlyItsOwnVoter`.
- **A follower missed the loss, and a seat was sold twice,** if it alone reached the archive and the cluster had gone on
  to later positions in fewer entries. It took itself for lagging. Now a log whose events are beyond the archive's, at a
  lower index, is a fork. `IncompleteArchiveTest.aLogWithFewerEntriesButLaterEventsIsAFork`.
- **A backup stored a rolled-back cluster's entries in a gap,** if its last entry lay more than a segment further on.
  Now a run first asks the cluster for what follows that entry.
  `BackupTest.aClusterThatWasRolledBackStoresNothingInTheGapOfALongBackup`.

These held on real processes: three voters that were rolled back and accepted the loss, also with one of `a69ddc4f`
among them; and a move from `a69ddc4f` and back under load, after which both builds checked and restored the archive. A
copy of the disks that is started with the cluster's own archive does stop the cluster, since nothing tells it from the
right disks. The guide now gives the way out, which was tried. A bucket that lists late can only hide entries, by
reading.

No false proof came of 41 freezes, kills, reboots, emptied disks and handovers under load, with a folder that was listed
every 100 ms.

`ArchiveTest.aClusterThatHasFallenBehindItsArchiveSaysSo` used to require the second sale, and now forbids serving, so
it is stricter. `ArchivedLogTest.anotherHistoryOrAnotherLogIsNeverAdded` keeps its assertions. Its fork is shorter at
first only because a longer one is now refused a step earlier.

A second review asked whether the new fork can stop a healthy cluster. By reading it cannot: it compares only an entry
that is committed and on the disk, and heads never go back along one log, since both builds give a batch without events
a later time. On real processes, eight freezes, kills, and old or emptied disks, among closed keys and batches of 500
events, gave no false proof.

That no fix is possible was checked by reading. It rests on the rule that an archive which is down must not keep a
cluster from starting: voters that waited for it after every power cut would not sell the seat again. A snapshot of the
disks leaves no trace. Files that were copied back, as in the test, do, but the same as a folder that was merely moved.
