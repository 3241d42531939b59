# On an H2 file, aborting another session undid a view's commit

## How it showed

A tester of the views ended idle transactions with `ABORT_SESSION`, thousands a second, beside long rollbacks. They held rows
that the view changed too. With no crash, 6,717 events had counted 6,716.

## Cause

`H2Saves` [skips the repeated step of a rollback](long-rollback-undoes-a-views-commit.md), and knew the transaction by the session
that the thread had locked. An abort rolls back on the administrator's thread, without that lock.

## Fix

Each step searches its undo log, through the type of its keys. A save that outwaits rollbacks first puts `H2UndoKeys` in that
type's place, which notes the thread and the transaction, and changes nothing. It takes no lock and never waits.

Guessing among the closed sessions lost: two aborts can be in one table at once, and only one of them may be repeating.

## Test

`H2SavesTest.norDoesOneThatStillOwnsItsRowAtTheSave` fails with `ABORT_SESSION` if the keys are not watched.
`norDoesOneWhoseSessionIsNotLocked` was expected to fail, and is now an ordinary test. Both pass on all three releases of H2.
The tester's program was wrong after 52 seconds without the fix, and right in two runs with it: 220 seconds, and 1.4 million aborts.

## Cost

`H2Saves` sets one more private field of H2. From such a save until one that meets no rollback, each search of an undo log lists
the open transactions. That was not measured.
