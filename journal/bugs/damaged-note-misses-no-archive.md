# A voter whose note was damaged did not miss its archive

## How it showed

By reading. If `archive-seen` was damaged and the archive vanished at the same time, as with a share that is not mounted,
the voter began a new archive in the empty place, and its status said that all was well.

## Cause

`ArchivePresence` set a damaged note aside at once, and then went on like a voter that has never seen an archive.

## Fix

A note is only ever written after a sighting, so even a damaged one shows that there was an archive. It now stays until
the archive is seen again. While it does, an empty place is reported and not written to.

One case is open. The note is plain text, so a change that leaves it well formed makes it name another history or place,
as it does after a restore or a change of the setting. A checksum would tell them apart, and has not been tried.

## Test

`ArchivePresenceTest`, whose first three cases failed before. `alsoIfTheNoteIsStillWellFormed` is expected to fail. The
trials of `DamageMatrixTest` that involve the note still pass.

## Cost

A voter whose note is damaged does not begin an archive that is really new until the note is deleted, as its warning
says. Any other voter does. No format has changed.
