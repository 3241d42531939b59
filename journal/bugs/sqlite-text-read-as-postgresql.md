# A handler's text for SQLite was read by PostgreSQL's rules

**What happened.** The guard took comments to nest, and knew no names in brackets. So on SQLite, `/* as in imports/*.csv */` or `[fan's]`
hid what followed. A second statement of an `update` was dropped without a word, and a `ROLLBACK` got past, after which a write to a
table with no trigger took effect twice. On both databases, a table with the columns `trigger` and `begin` passed for a trigger's body.

**Fix.** `SqlScript` has each database's own quotes, comments and bodies.

**Not changed.** On PostgreSQL, a handler that goes looking can still reach the driver's connection, through an array's or a cursor's
result set or the driver's internal interfaces. That is by reading. A commit there stops the partition, and the triggers refuse a write
after a rollback. Only a rollback, a write to a table with no trigger and a commit, all on that connection, would take effect twice.

**Tests.** `SqliteSyntaxTest`, `SqlScriptTest`.
