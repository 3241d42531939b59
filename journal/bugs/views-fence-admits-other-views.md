# Another view's handler could change a view's table (WRONG12)

**Found by** an independent check of views, with `views-fence-admits-other-views`.

**How it showed.** On PostgreSQL, the next version's handler named the readers' SQL view, and doubled the live rows.
Another view's handler deleted rows through a cascade.

**Cause.** The trigger looked only at the start of `application_name`, which all views share. SQLite's trigger asked for
the version's mark, but admitted the `onSwitch` of any view.

**Fix.** Both databases use one condition, `Checkpoints.isOwnTransaction`: this transaction has marked a checkpoint of
this version, or is this view's switch. PostgreSQL asks once in a transaction for each table, and keeps the answer in a
local setting. A start replaces older triggers. Putting the version into the label would have shut out instances of
`d09e3105` during a roll-out; they do make the same mark.

**The undeclared table.** A handler that rolled back on the pool's own connection, wrote through `sql`, and committed
there, wrote a table of the application twice. Only SQLite checked before each statement that the transaction still
stood. PostgreSQL now does too. It costs no round trip, since the driver is told when the label ends.

**Tests.** `ViewTransactionBehaviour`: `norMayTheHandlerOfAnotherViewOrVersion`, `norMayTheSwitchOfAnotherView` and
`norIfTheTableIsTheApplications`; `PostgresViewTest.aTriggerThatAdmitsEveryViewIsReplaced`. All four failed before.

**A regression.** The first trigger looked for the checkpoints in its table's schema. An independent check of the fix
stopped a sound view whose checkpoints lay later on the search path. The trigger is told that schema too
(`aViewsTablesMayBeInAnotherSchemaThanItsCheckpoints`).

The same check found that the first start, which changes tables, made all readers queue behind one long report. It waits
a second at a time (`aStartThatChangesTablesKeepsNoReaderBehindALongOne`).

**Cost.** One more query for each table that a transaction changes, inside the database. It was not measured.

**Open: a delete that cascades into another version's table stops the view.** Both versions then share a parent of the application's. By argument, admitting the cascade is wrong. A version that
lags would lose a row which an event that it has yet to apply moves to another parent. One that is ahead would lose the rows of a parent that was made again. A parent that is a table of the view has
neither problem. `ViewTransactionBehaviour` has both, and `orFromOneOfTheApplication` is expected to fail on PostgreSQL.

**With the fix taken out.** The two tests of other views fail on PostgreSQL when the trigger admits all.

**Admitting the cascade was then tried,** by `pg_trigger_depth()`. `orFromOneOfTheApplication` passed, and a rebuild silently emptied the live version: it replayed a fan's leaving of long ago, and the cascade took the
seat that she had bought since. `aRebuildsDeleteOfLongAgoTakesNoRowOfTheLiveVersion` shows that, and stays as a guard. The attempt was taken out.

No other rule can do better. Two versions at different positions need the parent's row to be absent and present at once, and there is one row. Skipping the cascade leaves a broken foreign key, and the other version's own
delete then finds no parent and keeps its rows. So the view stops, and the guide says to make the parent a table of the view.
