# A view on an H2 file was not exactly once after a crash

## How it showed

Copies of the file, taken as `kill -9` would leave it, now and then held tables that disagreed with the checkpoint.

## Cause

H2 can recover a part of a transaction; as far as we can tell, because it saves its tables and its undo log one after
another while transactions go on. The view trusted its checkpoint.

## Fix

The last view to close marks the file, between two syncs, and the first to start removes the mark. With no mark,
`H2File` discards every checkpoint. A view with `rebuildAfterACrash()` then has its tables dropped, and is built from
the log. Any other is refused, since a rebuild would repeat what its handler has written to other tables. A file behind
an H2 server, which could crash unnoticed, is always refused. A file of an earlier build is trusted if it holds no
lease.

The file itself can still be torn: whoever reads it between a crash and `start` may see wrong rows. Preventing that
needs H2's private locks. Refusing every H2 file lost, since it stops views that have never crashed.

## Test

`H2FileTest`, whose tests of a crash fail without the fix. `ViewFaultsTest.onAnEmbeddedDatabaseWhoseProcessIsKilled` now
waits for the rebuilt view's first rows, where it expected them at once.

## Cost

After a crash, or an exit that did not close it, a view on an H2 file is rebuilt or refused. The file gains two small
tables. H2 in memory and PostgreSQL are as they were.
