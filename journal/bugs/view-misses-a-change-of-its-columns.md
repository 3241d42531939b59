# A change of a view's columns went unnoticed

## Cause

A version's fingerprint had the names of its tables, and not their columns. So a view went on with the old table, and a new
type, key or default never took effect.

## Fix

`start` refuses it, and asks for a new version. [The design](../view-fence.md#columns) says how earlier versions are judged.

## Tests

`ViewVersionBehaviour.aChangeOfColumnsIsRefusedButNotOneOfTheirLayout` and
`PostgresViewTest.aViewThatAnEarlierReleaseHasStoredGoesOnAndIsFenced`. Both failed without the fix.
