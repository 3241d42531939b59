# D6. A bad sector in `log/synced` blocked every start

## How it showed

With the first sector of `log/synced` unreadable, three starts in a row failed.

## Cause

The file is only a hint, and a node starts without it or with any bytes in it. But a failed read of it was thrown.

## Fix

An unreadable mark is set aside, and a new one is begun.

The other two parts of D6 are open: a stray segment of another log, and a small file that holds another's bytes.

## Test

`BadSectorTest.oneInTheSyncMarkDoesNotKeepTheLogFromOpening`.
