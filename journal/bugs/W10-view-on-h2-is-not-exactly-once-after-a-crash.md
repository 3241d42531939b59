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

The file itself can still be torn, so each SQL view fails unless the file is marked or in use, and its version has a
checkpoint. Who uses the file is in a table that H2 keeps only in memory. So an instance also notices that H2 has closed
and recovered the file under it, and stops. Refusing every H2 file lost, since it stops views that have never crashed.

**Still open:** after a crash, a reader of a version's own table (`seats_v1`), or of a table that the view does not
declare, may see a part of a transaction. The first lasts until the rebuild, and the second until someone mends it.

## Test

`H2FileTest`, whose tests of a crash fail without the fix. `ViewFaultsTest.onAnEmbeddedDatabaseWhoseProcessIsKilled` now
waits for the rebuilt view's first rows, where it expected them at once.

## Cost

After a crash, or an exit that did not close it, a view on an H2 file is rebuilt or refused. Its readers get errors
until then. The file gains three small tables, and its views keep one connection of their pool, since a close by the
last connection would look like a failure. Each piece of work makes one more small query.

## Review

The first fix left readers unguarded until `start`, and missed H2's closing its file in a living process. Both are now
fixed, as above, and have tests in `H2FileTest`. What is open has one there that is expected to fail.

We tried to make H2's recovery atomic. With `WRITE_DELAY=0`, and one piece of the view's work at a time, 1,203 crashes
tore nothing. But once the application also updated a table of its own, crash 184 tore the view: any session's commit
saves all tables. So that would hold only for a file that nobody else writes to, which a view cannot know. Holding H2's
private lock for saves was not tried: a handler that hung would keep the application's own commits from the disk.

The first reproduction reads the crashed file, and cannot tell an error from a failure to set up. Its successor has the
same crashes, allows only right rows or that one error, and then starts the view on each torn copy.

`ViewFaultsTest.onAnEmbeddedDatabaseWhoseProcessIsKilled` had become less strict, since a rebuild hid whatever the kills
had left. Its old demand, that those rows are right, is one that H2 cannot meet. It now also requires that no reader
gets them.

A second review checked these changes. The first reproduction never starts the view on a crashed file, so neither a
rebuild nor a refusal after a crash could pass it. Its successor fails on `a69ddc4f` at crash 7, and passed here with 195
crashes, of which 6 were torn. It is as strict for the SQL views and for a started view. It does not cover the version's
own tables unless asked to, and those stay open. By reading, `ViewFaultsTest` only gained an assertion, and `H2FileTest`
still requires that a refused start leaves the rows alone.

The guarding query gave the same rows as its table at each of H2's four higher isolation levels, and for 19 of 20 column
types. The exception is a cost: through the SQL view, a `CHAR(n)` value comes without its trailing spaces.
