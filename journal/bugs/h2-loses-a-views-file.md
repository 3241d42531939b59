# H2 could lose a view's file, and apply an event twice

These stayed open, since they lie within H2: [a spatial index](spatial-index-keeps-h2-from-opening.md),
[a compaction](old-h2-damages-its-file.md) and [an aborted session](aborting-a-views-session-applies-an-event-twice.md).

## Fix

[Views run on SQLite](../views-on-sqlite.md), and refuse H2. The classes and tests with H2 in their names, which other
entries here mention, are in `2f8ca06c`.

## Tests

`SqliteViewTest.h2IsRefusedWithTheUpgradeStepAndLeftAsItIs`, and the crashes in `ViewFaultsTest`.
