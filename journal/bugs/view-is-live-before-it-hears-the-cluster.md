# After a restore, a view was live until it heard the cluster

## Cause

The state came from the database alone until the first answer showed another history. A later timeout also made a view
forget that answer, and show as live again.

## Fix

It is `STARTING` until the cluster has answered, and reports nothing to the voters. Spring's indicator is `UNKNOWN`. Only a
read that succeeds takes back the news of another history.

## Test

`ViewVersionBehaviour.aViewIsNotLiveBeforeItHasHeardThatItsLogIsStillTheClusters`, which failed without the fix.
