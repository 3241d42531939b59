# A view that closed during the application's DDL could leave an H2 file that never opened again

## How it showed

A tester of [the guards](W10-view-on-h2-is-not-exactly-once-after-a-crash.md) closed a view, with no fault, as the
application ran `ALTER TABLE` on a table that the handler wrote to. Of 100 files, 6 could not be opened afterwards, and
about half kept a guard that refused the table. A `CREATE INDEX` of over two seconds on any table also left the guards,
and no later close in that process marked the file. And once, after a `GRANT` had timed out, every later start failed.

## Cause

`ALTER TABLE` copies the table and its triggers, drops the original, and renames the copies. Each step commits, so it
holds no lock between them, and a lock on the table would not help. `close` missed a guard that had its copy's name. By
reading, it could also drop one whose renaming had not committed: H2 then forgot the trigger, but failed to delete its
row in the catalogue, which named a table that was gone.

`close` gave up at H2's first lock timeout, and stayed on the list of the file's users. H2's `GRANT` notes the right in
memory before it waits for its lock, and does not undo that.

## Fix

`H2Triggers` finds and drops a guard in one step, under H2's lock for DDL and the monitor under which it renames. It
refuses while the table or the guard has a copy, and deletes the catalogue's row first, so a failure changes nothing.
`close` tries again until its deadline, and leaves the list of users in any case. The `GRANT` takes the lock first.

## Test

Four tests in `BusyH2FileTest` fail without the fix: `aViewClosesAsItsTableIsAltered`, `closingWaitsForOtherDdl`,
`aGuardStaysWhileItsTableIsAlteredAndGoesAtALaterClose` and `aGrantThatWaitedInVainCanBeRepeated`.

## Cost

`close` can wait for the application's DDL, up to its ten seconds and one more of H2's lock timeouts. Other views of H2
files wait to start or close meanwhile. `H2Triggers` depends on more of H2's inside, and on how it names its copies.

## Still open

If the DDL outlasts that wait, the guards stay until a later close. If the file closes first, the undeclared tables are
refused as after a crash, though they are whole. `aFileCanBeReadThoughOtherDdlOutlastedTheLastClose` is expected to
fail. Waiting without end lost, since a copy that a crash has left would hang `close`. Saving which guards were sound
at the close was not tried.

By reading, a pool that cannot be unwrapped still has the race, and creating a guard does not wait for an `ALTER TABLE`
of a table that the view declares. Neither has a test.
