# D6. A bad sector in `log/synced` blocked every start

## How it showed

With the first sector of `log/synced` unreadable, three starts in a row failed.

## Cause

The file is only a hint, and a node starts without it or with any bytes in it. But a failed read of it was thrown.

## Fix

An unreadable mark is set aside, and a new one is begun.

The other two parts of D6 are [a stray segment](D6-stray-segment.md) and [a misplaced file](D6-misplaced-small-file.md).

## Test

`BadSectorTest.oneInTheSyncMarkDoesNotKeepTheLogFromOpening`.

## Review

By reading only; nothing was found.
