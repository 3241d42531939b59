# A handler that committed behind the view's back took effect twice

This is what [the guard on statements](commit-after-a-rollback-takes-effect-twice.md) left open.

## Fix

[A trigger on each table, and a guard with no way round it](../view-fence.md).

## Tests

`ViewTransactionBehaviour`, on both databases. Without the triggers,
`aCommitOnTheDriversConnectionAfterARollbackDoesNotTakeEffectTwice` and `norDoesOneOfWhatWasWrittenThroughTheView` gave `A:11`.
Without the proxies, all six cases of `noWayLeadsFromTheViewsConnectionToOneThatCommits` wrote their row twice.
