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
loss. It stops once one does.

## Test

`BehindTheArchiveTest`, `ArchiveTest.aClusterThatHasFallenBehindItsArchiveSaysSo`, and the two tests of a rolled-back
log in `IncompleteArchiveTest`.

## Cost

A voter with an archive is ready three listings later, or up to ten seconds later if the archive does not answer.
`behind-archive` is a new file, and `ARCHIVE_END` a new call between voters. `a69ddc4f` ignores the one and refuses the
other, so a voter of that build goes on serving.
