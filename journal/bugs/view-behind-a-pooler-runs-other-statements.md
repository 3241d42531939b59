# A view behind PgBouncer got rows that no event made

## How it showed

With PgBouncer 1.18 in transaction mode and the driver's defaults, a view's table had rows that no event made.

## Cause

The driver names a statement `S_1`, `S_2` and so on after five uses, for each connection, and then sends only the name.
Behind the pooler the next transaction is in another session, where that name is missing or means another statement.

## Fix

`PostgresSessions` compares the process id that the connection got at login with `pg_backend_pid()`, once for each
connection. If they differ, it turns the names off for that connection's life. The options, with batches of 1,000 upserts
on three shared cores, four runs each:

| Option | Rows a second | Verdict |
|---|---|---|
| Never name a statement | 34,000 to 39,000 | One case fewer, but every view pays. |
| Refuse to start without `prepareThreshold=0` | | It needs the same test, and leaves the fix to the user. |
| **Name them only on a direct connection** | 80,000 to 103,000 there | Chosen. |

Turning names off is not enough: the driver goes on using those that it gave while the application had the connection,
even `COMMIT`'s. One `DEALLOCATE ALL` makes it forget them. Our first two tests of this passed without it, probably
because the DDL of a first start has the same effect.

The rest was read for what assumes a session. The advisory lock, the label and the timeouts all last for one transaction.
The `search_path` does not: another client's setting could point a view at a namesake's tables. Behind a pooler, a
transaction whose path differs from the first one's is refused.

## Tests

`PooledViewTest`, which has the tests of delivery and four of its own, and `ViewFaultsTest` behind a pooler. Each of the
three parts of the fix has a test that failed without it.
