# An unreadable sector in a backup cost the intact events before it

## How it showed

A tester of the operator's tools made the last sector of a backup's segment unreadable. `backup --check` tried for a minute,
and named no object. `restore --through 100` tried for ten minutes, and gave none of the 2,000 events.

## Cause

`FolderStore` passed the error on as a failure of the store, which is waited out. Only damage makes a reader fall back from
pieces of 2 MiB to single blocks, and report a position.

## Fix

A read that fails as a bad sector does, of a file that has opened, counts as a damaged block. Like other damage, it is read
again ten times, and then ten more by itself.

## Test

`UnreadableSectorTest`. Both cases fail without the fix.

## Cost

A network share that opens files, and fails twenty reads in a row with such an error, is no longer waited for. The message
gives the error, and says to try again first.

## Review

A tester spoiled the start, the middle and the end of a segment, and each was named. By reading, a brief error while old
checkpoints of the index are thinned out could cost a kept one its files. Those can be computed again.
