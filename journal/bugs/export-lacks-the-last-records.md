# An export could lack the last rules and closed keys

**Found by** the static analysis, within an hour of the change that caused it. No earlier build had it.

**Cause.** With cursors, an export's consistency became a function of its client. One use still compared that function with `FRESH`, which is never true. So the node that
gave the batches was not made to catch up, and records take no position by which their absence would show.

**Test.** `FreshExportTest` sets a rule while the first node of the list is cut off. It failed before the fix. No test had covered this.
