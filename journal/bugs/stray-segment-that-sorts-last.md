# A stray segment that sorted last kept a node down

## How it showed

`DamageMatrixTest` put another cluster's segments into a stopped node's log, under names beyond its last. A voter then
never started, or never became ready. Nor did a read replica, if the names were far enough ahead.

## Cause

The last file by name was the log's end. The node took its terms and entries for its own, and waited for a repair of the
gap before it, which no other node could give.

## Fix

`StrayEnd` finds the log's own end first: the segment that has no offset index, and that holds the marked entry. If the
next file does not go on from there, by its name and its hash chain, it is set aside with all later ones. If the mark is
exact, the node has lost nothing, and does not count as if it had.

After a power cut, a finished segment that had lost its end could have looked the same, and the node would have given up
entries that it had acknowledged. So the mark is now synced before each new segment is begun.

The mark cannot decide if it is lost, or if it lags after a power cut and the stray file begins before it. The end is
then the segment with no offset index that follows a finished one. That could be wrong, so the node counts as having
lost data.

## Test

`StrayEndTest` has both sides, and `DamageMatrixTest` has whole nodes.

## Cost

One more sync for each segment.

## Review

The first fix could set aside acknowledged entries, and the node did not count as having lost them. Both tests were seen
to fail.

- **One stray file was enough.** If it sorted before the log's last file and reached the mark's index, it passed for the
  log's end, and the real end was set aside. Now the segment must hold the very entry that the mark names.
  `StrayEndTest.norIsTheLogsOwnEndAfterAnotherLogsFile`.
- **A mark that lagged was believed,** such as `a69ddc4f` leaves after a power cut. A segment that had lost its end and
  its offset index then took every later one with it. Now only an exact mark is certain, and with any other the node
  counts as having lost data. `StrayEndTest.aMarkThatLagsDoesNotProveThatNothingWasLost`.

A file whose end could not be read may hold more entries than its segment, and the log's own next file then passed for a
stray. See [the last write on a bad sector](K2-last-write-on-a-bad-sector.md#review).
