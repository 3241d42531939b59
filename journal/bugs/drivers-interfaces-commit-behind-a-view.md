# The interfaces of PostgreSQL's driver could commit behind a view

**What happened.** A review suspected it, and a run showed it. A handler ran `ROLLBACK; BEGIN; INSERT …; COMMIT` through `unwrap(BaseConnection.class)`,
the result set of an array, or a cursor from `getObject`. The rollback took the view's mark away, so the transaction was made again, and a table that
the view had not declared got its row twice. Three ways through `COPY` also got the script past the guard, and then hung the partition.

**Cause.** `CommitGuard` knew JDBC's methods alone, and went by declared types.

**Fix.** It checks the SQL given to any proxy, and makes proxies of arrays, of cursors and of the driver's `QueryExecutor`. (Proxies of all its interfaces broke `COPY`, which casts them.) `CopyManager` and
`LargeObjectManager` are classes, so they are made anew on the guarded connection. Refusing `BaseConnection` would have been shorter, but
`new CopyManager(unwrap(BaseConnection.class))` is a usual way to copy.

**Test.** `PostgresViewTest.noInterfaceOfTheDriverEndsTheTransaction`: six of its seven cases failed without the fix.
