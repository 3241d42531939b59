# A voter whose note was damaged did not miss its archive

## How it showed

By reading. If `archive-seen` was damaged and the archive vanished at the same time, as with a share that is not mounted,
the voter began a new archive in the empty place, and its status said that all was well.

## Cause

`ArchivePresence` set a damaged note aside at once, and then went on like a voter that has never seen an archive.

## Fix

A note is only ever written after a sighting, so even a damaged one shows that there was an archive. It now stays until
the archive is seen again. While it does, an empty place is reported and not written to.

The note was plain text, so a change that left it well formed made it name another history or place, as it does after a
restore or a change of the setting. It now begins with a version and a checksum, which tell the two apart. An earlier
release's note is believed as it is, and gets both at the next sighting.

## Test

`ArchivePresenceTest`, whose first four cases failed before. `alsoIfTheNoteIsStillWellFormed` changes each byte in turn.
`DamageMatrixTest` no longer excuses a flipped bit in the note from being noticed.

## Cost

A voter whose note is damaged does not begin an archive that is really new until the note is deleted, as its warning
says. Any other voter does. The note's format is now version 2. An earlier release takes it for another archive's, and
writes its own at the next sighting.
