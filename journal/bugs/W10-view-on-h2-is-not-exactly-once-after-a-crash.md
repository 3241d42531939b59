# A view on an H2 file was not exactly once after a crash

## How it showed

Copies of the file, taken as `kill -9` would leave it, now and then held tables that disagreed with the checkpoint.

## Cause

H2 saves its tables and its undo log one after another while transactions go on, so it can recover a part of one. The
view trusted its checkpoint.

## Fix

The last view to close marks the file, between two syncs, and the first to start removes the mark. With no mark,
`H2File` drops the tables of all views, which are then built from the log. That would repeat what a handler has written
to other tables, and nothing can tell whether it has. So `start` refuses an H2 file unless the view has
`rebuildAfterACrash()`. It always refuses a file behind an H2 server, which could crash unnoticed.

## Test

`H2FileTest`, whose three tests fail without the fix. `ViewFaultsTest.onAnEmbeddedDatabaseWhoseProcessIsKilled` now
waits for the rebuilt view's first rows, where it expected them at once.

## Cost

A view on an H2 file needs one more call in its definition. It is rebuilt after each crash, and once after this upgrade,
since earlier builds left no mark. Its tables are not to be trusted between a crash and `start`. H2 in memory and
PostgreSQL are as they were.
