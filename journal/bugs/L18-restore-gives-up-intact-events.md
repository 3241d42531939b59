# L18. One flipped bit cost `restore --through` 2 MiB of intact events

## How it showed

A bit flipped in the last block of a backup of 2,000 events. `restore --through 1900` failed.

## Cause

`Prefetcher` reads pieces of 2 MiB, and failed a whole piece for one block of 16 KiB.

## Fix

A piece with damage is read again block by block, as the reader comes to each. The error then also names the right
position for `--through`.

## Test

`IncompleteArchiveTest.aDamagedBlockCostsNoEntryBeforeIt`.

## Review

By reading, nothing was found against the fix.
