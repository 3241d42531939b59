# A view that closed during the application's DDL could leave an H2 file that never opened again

## How it showed

A tester of [the first fix of W10](W10-view-on-h2-is-not-exactly-once-after-a-crash.md#what-lost) closed a view, with no
fault, as the application ran `ALTER TABLE` on a table that the handler wrote to. Of 100 files, 6 could not be opened
afterwards, and about half kept a trigger that refused the table. A long `CREATE INDEX` also left the triggers behind.

## Cause

That fix put triggers on tables while views ran. `ALTER TABLE` copies the table and its triggers, drops the original, and
renames the copies, with no lock between those steps. By reading, `close` could drop a trigger whose renaming had not
committed, and leave a row in the catalogue that named a table which was gone.

## Fix

Dropping them under H2's lock for DDL mended most of it. By reading, two races stayed, and triggers still outlived DDL that
took over ten seconds. So the triggers are gone: H2's saves are now atomic, and a view runs no DDL as it closes, and none
on the application's tables.

## Test

In `BusyH2FileTest`: `aViewClosesAsItsTableIsAltered`, `aViewClosesInTheMiddleOfAChangeOfItsTable`, which was expected
to fail, `aViewClosesDuringOtherDdl` and `aViewStartsAsATableThatItDeclaresIsAltered`. The last was not run on the triggers.

## Cost

None of its own.
