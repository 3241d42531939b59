# A voter whose active segment was deleted went on acknowledging

## How it showed

It was a lead from reading, and the test reproduced it: six entries were synced, and none was there after a restart. On
a sole voter those are the only copy.

## Cause

Writes and syncs to an open file succeed after its name has gone.

## Fix

After each sync, and before the append returns, the writer looks whether the name is still there. If not, it copies the
open file back under that name. Stopping the node was weighed, and would have thrown away the last way to read those
entries.

An independent check of the store found that a copy which is renamed over the file passed that look. The writer compares
the file's key, which is its device and inode.

## Test

`SegmentLogTest.anActiveSegmentThatIsDeletedIsPutBackBeforeTheNextAppendReturns`.

## Cost

One look-up of a name for each write, beside two syncs. Not measured. If the process ends before its next write, the
deleted entries are gone as those of any deleted segment are, and the next start says so.
