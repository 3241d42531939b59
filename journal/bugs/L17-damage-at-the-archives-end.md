# L17. Damage to the archive's last entry stopped both its repair and the archive

## How it showed

The header of the last archived entry was damaged on the only voter, after later appends. The entry was never repaired,
the archive stood still, and the advice to restore a backup would have lost the 60 intact events after it.

## Cause

A repair needs the archive to reach a later entry that the log still has. The uploader would not add that entry until it
had compared the archive's last one with the log's, which it could not read.

## Fix

The next entry vouches for the chain before it, and bounds its term, so the upload goes on and the repair follows as
usual. If a merge would need a damaged entry, the new entries go up as a partial segment of their own. If a new entry is
damaged, those before it still go up.

## Test

`IncompleteArchiveTest.damageToTheLastArchivedEntryStopsNeitherTheArchiveNorItsOwnRepair`, for every kind of entry, and
`damageDoesNotHideAFork`.

## Review

By reading, nothing was found against the fix.
