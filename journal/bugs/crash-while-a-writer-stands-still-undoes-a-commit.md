# On an H2 file, a crash undid a commit if a save had outwaited another writer of the row

## How it showed

The author of [the fix of W10](W10-view-on-h2-is-not-exactly-once-after-a-crash.md) saw it in the code, and left a test that was
expected to fail.

## Cause

For a moment, a writer's undo log can end in a record for a row that another has changed since. A save waited a second for that
to pass, and then saved the record. Recovery put its old value over the other's commit.

## Fix

The save then replaces the record with one that names no map, under the locks that it holds already. The writer has no more use
for it: it is either about to take it back and try again, or has restored the row. Removing the record would not do, since a
writer takes back whichever is last.

## Test

`H2SavesTest.aCrashAfterAnOutwaitedRollbackUndoesNoOtherCommit` and `aCrashWhileAWriterStandsStillUndoesNoOtherCommit`. Both fail
without the fix, and pass on all three releases of H2.

[Kills.java](../paths/h2-after-a-crash/Kills.java) ran on the three with both waits set to nothing, so that 25 saves blanked
a record. None of 79 kills and 1,580 copies was torn. That shows only that it did no harm: without the fix, none of 27 kills and
540 copies was torn either.

## Cost

`H2Saves` reads one more private field of H2. The waits are as before.
