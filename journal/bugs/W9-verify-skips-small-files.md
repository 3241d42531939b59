# `verify --data` passed a folder with a damaged `log/owner` or `archive-seen`

## How it showed

A tester of the operator's tools flipped a bit in `log/owner`, `log/digests` or `archive-seen`. The command exited with 0 and
said nothing, although 0 is promised to mean that everything is intact.

## Cause

It checks small files from a list, and later ones had not been added.

## Fix

It fails on damage to `log/owner`, `log/seals`, `log/redo`, `log/lost`, `archive-seen`, `behind-archive`, `founding-restores`
and `restored-copy`. Damaged rows of `log/digests` are a note, like an `.offsets` file, and the guide now says so: appends never
sync them, so a power cut may tear one in a sound folder.

## Test

`GuttedFolderTest.norIsOneSoundWithAFlippedBitIn`, `orInItsNoteOfTheArchive` and `aDamagedDigestIsOnlyNoted` fail without it.

## Cost

It reads `log/digests` once more.
