# A lock wait in an after-commit listener parked sound events

**Found by** an independent check of [the fix for listeners](after-commit-listener-never-runs.md), which caused it.

**How it showed.** While a listener's table was locked or missing, events were parked with "a transactional method failed".

**Cause.** Spring logs and swallows what a listener throws. Only the rollback-only mark reached the view, which blames the
event for a failure with no cause.

**Fix.** `SpringTransactions` calls each listener itself, and passes on a failure of the database with its cause.

**Test.** `SpringHandlersTest.aListenersOutageParksNothing` shows it.
It was written with the fix and not run without it.
