# A view on an H2 file was not exactly once after a crash

## How it showed

Copies of the file, taken as `kill -9` would leave it, now and then held tables that disagreed with the checkpoint.

## Cause

H2 can recover a part of a transaction. To save, it takes the root of each table, index and undo log one after another
(`MVStore.collectChangedMapRoots`), while transactions go on. Its background writer does that, but so does any session
that finds too much unsaved, or runs `CHECKPOINT`. H2 knows of it (its issue 2080), and 2.5.252 has the same loop.

## Fix

`H2Saves` makes each save show one instant. It takes the place of the store's list of maps, and holds H2's own lock of
every root while that loop runs. Writers pause for the loop, and not for the write. A view puts it in place before each
piece of work, since H2 may have opened the file anew. After a crash the view simply carries on, and every reader of
every table sees whole transactions, the application's own too.

Four more things in H2 had to be minded. All come from reading 2.4.240, and a stress test showed the third.

- It leaves out a map that was made since the save began, though that may be an undo log. Such a map is now saved.
- A writer logs a row's old value before it owns the row. Recovery would put that over another's commit, so a save waits
  until no undo log ends in such a record.
- A rollback repeats its step if a save changes the root of its undo log, though another writer may have the row by then.
  Plain H2 damaged an index with no crash, within seconds, as did this fix at first.
  A save now waits for rollbacks.
- A rollback that has met a lock holds its undo log, and deadlocks with a save if it then waits for one for want of
  memory. Plain H2 froze so at a limit of 20 kB. The limit is lifted while a save holds the locks or waits for rollbacks.

What cannot be made atomic is refused: a file behind an H2 server, a pool whose connections cannot be unwrapped, and any
release but 2.2.224, 2.3.232 and 2.4.240. On 2.5.252 a copy hung its reader. By its byte code, it lets others overwrite
a commit's rows before the undo log says that it committed.

A file that an earlier build left with a lease in it may be torn already. Its views are refused, or rebuilt if they have
`rebuildAfterACrash()`, and from the first start until then their SQL views give an error.

## Test

`H2SavesTest` and `H2FileTest` hold a save up and run a transaction in the middle of it. Six of their tests failed with
`H2Saves` left out. Four of `H2SavesTest` failed without the first three points above and the unlocking after a failed
save. The fourth point has `aRollbackThatHoldsItsUndoLogDoesNotWaitForASaveForWantOfMemory`, whose rollback waits for
the save if the limit is not lifted.
`ViewFaultsTest.onAnEmbeddedDatabaseWhoseProcessIsKilled` is again as in `a69ddc4f`,
and the script that first showed the bug passes.

[Kills.java](../paths/h2-after-a-crash/Kills.java) has six writers compete for three rows, and roll a quarter of their
transactions back, while H2 saves every few milliseconds. It ran on two busy cores.

| H2 | Torn by `kill -9` | Torn copies of a stopped process |
|---|---|---|
| 2.4.240, plain | 2 of 2 | 48 of 80 |
| 2.4.240 | 0 of 72 | 0 of 360 |
| 2.4.240, `WRITE_DELAY=0` | 0 of 18 | 0 of 360 |
| 2.4.240, saving at 200 kB | 0 of 16 | 0 of 320 |
| 2.3.232 | 0 of 17 | 0 of 340 |
| 2.2.224 | 0 of 16 | 0 of 320 |

## Cost

`H2Saves` depends on private parts of H2, so each release must be read and tried before it is allowed. 2.5.252 is
refused. A save can wait a tenth of a second for rollbacks before it takes the roots, and as long afterwards. With 64
writers and 300 tables on two cores, 7 of about 50 `CHECKPOINT`s took over 0.3 s, and 2 of about 70 without it. The effect
on throughput was not measured.

## When a wait runs out

Those waits have bounds, since the writer may itself be waiting for the save. Waiting for ever would freeze the database.
A rollback that is outwaited [does no harm](long-rollback-undoes-a-views-commit.md), also if
[another thread has closed its session](aborted-session-undoes-a-views-commit.md). A stale undo record
[is saved blank](crash-while-a-writer-stands-still-undoes-a-commit.md). An abort of
[the view's own session](aborting-a-views-session-applies-an-event-twice.md) is still open.

## What lost

The first fix accepted torn files. It marked a file as its last view closed, rebuilt or refused the views of one with no
mark, and put triggers on their tables that failed readers until then. Testers found that the triggers missed `SCRIPT`,
foreign keys, the source of a `MERGE`, and the first transaction that wrote to an undeclared table. They also failed the
application's statements as they came and went, outlived long DDL, and
[could damage the file](W10-closing-during-ddl-damages-an-h2-file.md). All of that went with them.

| Way | Why it lost |
|---|---|
| `WRITE_DELAY=0`, and one piece of the view's work at a time | Any session's commit saves all tables. Once the application wrote too, crash 184 tore the view. |
| Hold H2's lock for saves around each statement ([StoreLock.java](../paths/h2-after-a-crash/StoreLock.java)) | Savers hold other locks that the statement may need. It deadlocked in `Sequence.flush`. |
| Make the file refuse to open after a crash | It would lock the application out of its own data. |
| Roll the file back to a whole version | It would take the application's own commits with it. |
| Refuse every H2 file | It would stop views that have never crashed. |
