# On an H2 file, a long rollback of another table lost a view's effect

## How it showed

A tester of the views counted sales in three rows, which the application's short transactions changed too. Beside them
it rolled back bulk loads of another table. With no fault, 2,426 events were applied, and the rows counted 2,425.

## Cause

H2 repeats a step of a rollback if a save changes the undo log's root meanwhile, and so restores a row that another has
changed since. A save [waits for rollbacks](W10-view-on-h2-is-not-exactly-once-after-a-crash.md), but for a tenth of a
second in all. One long rollback used that up, and the save then overtook the short ones too.

## Fix

The repeat now does nothing. Each step asks the store for its table, which comes to `H2Saves`. Once a save has outwaited
rollbacks, that answers with a closed map if the transaction no longer owns the row, and H2 then only drops the record.
It knows the transaction by the session that the thread has locked.

A budget for each rollback lost: it would have left the rows of a long one at risk, and those of one that waits for the
save. The first try looked at the undo log before it knew who asked, and overflowed the stack, since H2 asks for tables
to read that log.

## Test

`H2SavesTest.aRollbackThatStandsStillThroughASaveUndoesNoOtherCommit`, which was expected to fail. It now rolls back
through a session, as SQL does, and fails without the fix.

## Cost

From such a save until one that meets no rollback, each step of a rollback walks its stack and looks its row up. That was
not measured. `H2Saves` reads two more private fields of H2.

## What is left

A second tester got past the fix with `ABORT_SESSION`. That is [fixed for other sessions](aborted-session-undoes-a-views-commit.md),
and [open for the view's own](aborting-a-views-session-applies-an-event-twice.md).

Each awaited event grew the file by about 18 KB, with no baseline to compare.
