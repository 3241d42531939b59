# A view on an H2 file was not exactly once after a crash

## How it showed

Copies of the file, taken as `kill -9` would leave it, now and then held tables that disagreed with the checkpoint.

## Cause

H2 can recover a part of a transaction. To save, it takes the root of each table, index and undo log one after another
(`MVStore.collectChangedMapRoots`), while transactions go on. Its background writer does that, but so does any session
that finds too much unsaved, or runs `CHECKPOINT` or DDL. The view trusted its checkpoint.

## Fix

The last view to close marks the file, between two syncs, and the first to start removes the mark. With no mark,
`H2File` discards every checkpoint. A view with `rebuildAfterACrash()` then has its tables dropped, and is built from
the log. Any other is refused, since a rebuild would repeat what its handler has written to other tables. A file behind
an H2 server, which could crash unnoticed, is always refused. A file of an earlier build is trusted if it holds no
lease.

The file itself can still be torn, so while it is in use each of a view's tables has a trigger, `H2Guard`, which fails
every query unless a row vouches for the table. H2 keeps those rows only in memory, like the list of who uses the file.
So an instance also notices that H2 has closed and recovered the file under it, and stops. Refusing every H2 file lost,
since it stops views that have never crashed.

The trigger fails changes too, since an `UPDATE` or a `DELETE` also tells what a table holds. And before each commit the
view asks H2 which tables the transaction has locked, which are those that it wrote to, also through a foreign key or a
trigger. Any that has no guard gets one, on the kept connection and with a sync, and only then does the view commit.
Nothing vouches for such a table after a crash. Its error names the trigger, which its owner drops to mend it. A handler
that meets a guard stops its view, and no event is parked for it.

## Still open

Each has a test in `H2FileTest` that is expected to fail. H2's sources, at 2.4.240, were read for other ways.

| What reads a torn table | Why no fix is left |
|---|---|
| `SCRIPT`, and a `MERGE` that names it as its source | They read its index directly, and call no code but H2's. A dump does carry the guard, so a database that is loaded from it refuses too. A `MERGE` from the SQL view is refused. |
| Anything, if it is not declared and the crash came in the first transaction that wrote to it since the file's views were started | H2 names the table only once it is locked and written, and a save may come between that and the guard. Remembering the table would narrow this to one time, and not close it. |

| Way | Why it lost |
|---|---|
| Keep saves out of transactions | It was tried, and deadlocks H2. See below. |
| Make the file refuse to open after a crash | H2 stores every trigger with `FORCE`, and so ignores its failure at the opening. It would also lock the application out of its own data. |
| Keep the view's tables only in memory | After a crash a dump would show them empty, which is as wrong. |
| Guard every table of the file | A crash would then lock the application out of tables that no view has touched. Tables that are made later would still be missed. |
| Roll the file back to a whole version | It would take the application's own commits with it. |
| Refuse every H2 file | It would stop views that have never crashed, to spare a dump of one that has. |

The application's own transactions tear in the same way, and `LOCK_MODE=0`, which H2 calls unsafe, hides the locks.

## Why not at the cause

Saves can be kept out of the view's writes by holding H2's own lock for saves around each statement and commit, which
spares the handler's own time. [StoreLock.java](../paths/h2-after-a-crash/StoreLock.java) tries that on H2 2.4.240, for
30 seconds. Without the lock 174 of 1,227 copies were torn, and with it none of 1,211.

But other sessions ask for that lock while they hold others, which the view's statement may need. With `WRITE_DELAY=0`
and an application that inserts into an identity column of its own, H2 deadlocked for good after 352 commits, in
`Sequence.flush`. By reading, a shortage of memory takes the same path at any setting. Any way of making savers wait has
that cycle, and letting them go on tears the file. It would take a change in H2: writers must pause while the roots are
taken. A frozen database is worse than a rebuild, so the guard stays.

## Test

`H2FileTest`, whose tests of a crash fail without the fix. `ViewFaultsTest.onAnEmbeddedDatabaseWhoseProcessIsKilled` now
waits for the rebuilt view's first rows, where it expected them at once. Three tests changed a table after their crash,
to stand for what it tore. The guard now refuses that, so they make the same change just before the crash.
The script of real crashes passed again afterwards, with 187 crashes of which 35 were torn.

## Cost

After a crash, or an exit that did not close it, a view on an H2 file is rebuilt or refused. Its readers get errors
until then. A crashed file's tables give an error also to a program that lacks `H2Guard`; a closed file has no triggers.
The file gains four small tables, and its views keep one connection of their pool, since a close by the
last connection would look like a failure. Each piece of work makes one more small query, and each commit two.

After a crash the application cannot use a table of its own that a handler wrote to, until it drops that trigger.

## Bugs of the fix

A tester of the fix found the first two, with no fault, while the application wrote to the file. None lost data.

**A guard that came or went failed the application's statements,** 199 times in 247 starts, and could make another
partition park good events. `CREATE TRIGGER` and `DROP TRIGGER` change a plain list that running statements go through,
and the latter empties the trigger while it fires. `H2Triggers` now first gives the table a list that hands out snapshots,
and lets H2 drop a copy of the guard. The tester's script then passed on H2 2.3.232, 2.4.240 and 2.5.252.

| Way | Why it lost, by reading H2 |
|---|---|
| Lock the table | Readers take no lock, and writers fire triggers before they take theirs. |
| `SET EXCLUSIVE` | It does not wait for statements that have begun, and it refuses new connections. |
| Never drop a guard | Every program that reads a closed file would need `H2Guard`. The first `CREATE` would still race. |
| Count these errors as an outage | It would stop only the parking. |

The cost is that `H2Triggers` uses H2's inner classes and sets one private field, which `LayeringTest` now allows to it
alone. If that fails, as with a pool whose connections cannot be unwrapped, it logs a warning and the race is back. A
statement also copies that short list each time that it goes through it, which was not measured.

**`start` threw,** 48 times in 947, since it looked for a server in `INFORMATION_SCHEMA.SESSIONS`, which reads other
sessions' transactions with no lock. It now asks the connection for its `numServers`. Then 2,459 starts all passed.

**A new guard refused a reader whose snapshot was older than the row that vouches for the table,** until the view's own
query had settled it. A search for siblings found that, 80 times in 169 starts. Such a guard is now sound from the start.

Five tests in `BusyH2FileTest` fail without these fixes. The sixth requires that a server is still refused.

A later tester found that [closing during the application's DDL](W10-closing-during-ddl-damages-an-h2-file.md) could
damage the file.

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

At first only the SQL views were guarded, by a `UNION` that took the trailing spaces from a `CHAR(n)`. The triggers have
replaced it, and `H2FileTest.aReaderOfAVersionsOwnTableGetsNoAnswerAfterACrashEither` fails without them. A rebuilt
version's guard against old snapshots had the same flaw, and is now a bound on `_ROWID_`
(`ViewVersionBehaviour.readersOfARebuiltViewGetItsValuesUnchanged`). On H2 2.4.240, 15,000 random queries over random
indexes gave the same rows through it as from the table, and each failed when the guard was meant to.

**A view of another name lifted the guard.** After a crash, one that declared the same table vouched for it, and only
then failed because it had rows. Readers then saw what the crash had left. Such a view is now refused first, as it is
without a crash: `H2FileTest.aViewOfAnotherNameCannotVouchForWhatACrashHasLeft` failed until then.

The trigger failed 23 of 27 forms of statement, joins and subqueries among them, on H2 2.3.232, 2.4.240 and 2.5.252. H2
fires it only for a query, so `SCRIPT`, an `UPDATE` of the table, also within `OLD TABLE`, and a `MERGE` whose source is
the table itself still read it. It has since been set for changes too.

`H2FileTest` is as strict: it drops the trigger only after it has required that readers fail. `LayeringTest` had freed
`H2Guard` from every rule. It now allows it `org.h2.api` alone, and no other class but `H2File` to depend on it.
