# Views on SQLite, in place of H2

## The problem

H2 could recover a part of a transaction after a crash, lose a whole file to a spatial index or a compaction, and commit a
part of a statement whose session was aborted. We answered with four classes (641 lines) that replaced private fields of
H2, for three of its releases, and about 1,400 lines of tests. Each review found another case, and four stayed open.
See [the first of those bugs](bugs/W10-view-on-h2-is-not-exactly-once-after-a-crash.md).

## Options

| Option | Verdict |
|---|---|
| Patch H2 further | Its own recovery, which runs before any view, loses the file. No patch reaches that. |
| H2 in memory only | Nothing to lose, but its commits for DDL and rollbacks after deadlocks would keep their own guards alive. |
| PostgreSQL only | The least code, but the example and a first view would need a server. |
| **SQLite** | Chosen. DDL is transactional, and it needs nothing but SQL and two pragmas. |

Any other database is refused too. The generic dialect had never been tested, and has no [fence](view-fence.md).

## What SQLite needed

- **A recent release.** Up to 3.51.2, a checkpoint that races with a commit on another connection can lose that commit.
  We know this from the issue trackers of projects that met it, and did not reproduce it. A view uses several
  connections, so `start` refuses those releases.
- **It rolls back by itself,** on a full disk or `ON CONFLICT ROLLBACK`, and the driver does not notice. Each later
  statement then commits alone. Without a check of the checkpoint's mark before each statement, a handler that caught
  such a failure applied two events twice (`A:1212`). The driver's `rollback()` then fails too, so the view runs
  `SAVEPOINT; ROLLBACK; BEGIN`, which works in both states.
- **Its lock is not fair.** A waiting writer polls, at most every 100 ms, for 3 s. `WriterQueue` orders one process's
  views, and leaves the file free for 110 ms after each second of writing. Without that pause, an application's insert
  beside a view that was catching up failed with `SQLITE_BUSY`. It costs a tenth of a rebuild's speed, and nothing
  while the file is busy less than half of the time.
- **A switch cannot lock the live version alone.** `Hold` asks it to stand still through a row in the leases. The
  existing test of a rebuild passed without that, so we nearly deleted it. But with four busy partitions on each side,
  the new version had not gone live after 40 s. With it, the whole test takes under 4 s.
- **The driver runs only the first statement of a text, and takes a missing argument for NULL.** Both now stop the view.

## Checks

`ViewFaultsTest` recovers 150 images of a frozen process under load, and requires exactly the events up to each
checkpoint. It also kills instances, alone and with two on one file. No test cuts the power: that rests on
`synchronous=FULL`, which a test reads inside the handler's transaction.
