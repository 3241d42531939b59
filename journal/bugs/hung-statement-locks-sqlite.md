# Nobody took over from a statement that hung in SQLite

**Found by** reading. **Cause.** The rollback of an overdue transaction waits for the statement that is running, and no other process can end it.

**Fix.** While a handler runs, SQLite asks a progress handler whether the attempt was abandoned, and then fails the statement. `Statement.cancel` was weighed: it
can hit the rollback between its `ROLLBACK` and its `BEGIN`, after which a late write would commit by itself.

**Test.** `SqliteViewTest.norDoesAStatementThatHangs`. Without the fix it had not ended after 45 s.

**Cost.** Two calls of the driver for each transaction. A function of the application's that hangs inside a statement is still not ended.
