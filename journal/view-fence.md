# Keeping a handler inside its transaction

## The problem

A view notices a commit under its handler by a mark that it leaves in the checkpoint. A rollback takes the mark away, so a
handler that rolled back, wrote and committed on the driver's own connection left no trace, and its event was applied
again. Two tests were expected to fail.

## Options

| Option | Verdict |
|---|---|
| Stop the view whenever its transaction ended unseen | A crash between the stray commit and that note still applies the event twice. Only prevention is sound. |
| Have the driver begin every later transaction `READ ONLY` | Covers all tables, but only on PostgreSQL, and not a handler that turns on auto-commit. Not built. |
| Read-only as the session's default | Session state, which leaks behind a pooler. |
| **A trigger on each of the view's tables** | Chosen. It holds against any connection, so also against JPA or `REQUIRES_NEW`. It cannot cover the application's own tables, which others write to. |
| **No way from `sql` to a connection that commits** | Chosen for those. Result sets, metadata and `unwrap` give proxies. A driver's class cannot be proxied, so unwrapping to one is refused. |

The guard used to let a `COMMIT` statement through if the mark was still there, and the view then stopped until a rebuild.
It now refuses every statement that ends a transaction, which is simpler and costs no rebuild.

## What the trigger looks at

On PostgreSQL the first design had a setting of its own. But an instance of the previous release does not set it, and
would be locked out during a rolling deployment. Both releases already label each transaction with a local
`application_name`, so the trigger tests that, in its `WHEN`. It costs no round trip, and no call of the function.
Two instances of `2f8ca06c` shared a view with a new one under load, and were killed: 9,112 events made 9,112 rows.

SQLite has no settings, but only one writer. So its triggers look for the mark, which no other writer can see.

## Columns

A version now stores a fingerprint of its declared columns, in a new column, since the previous release compares the old
fingerprint for equality. A version from before has none. For it, PostgreSQL parses the declaration as a table that is
rolled back, and each column must be in the real table with that type. A column or constraint that was removed in the
same deployment as the upgrade goes unnoticed, since `setUp` may have added to the table.

## What is left

Code that holds the pool's connection by some other way, and writes with it to a table that the view does not declare,
is outside the transaction, like a call to another system.
