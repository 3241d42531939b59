# After an accepted loss, a voter led without the log that was kept

Part of [one design](../who-may-vote.md).

## How it showed

A founder that was being refilled restarted while it held only entries from when it voted alone, and led the new
history. And a voter that joined late, with half the log, was elected by those that had less.

## Cause

Only our own call to stand checked the base. JRaft elects a sole voter by itself, a voter granted its vote to any log
longer than its own, and a late joiner has no lineage.

## Fix

The base is each entering voter's floor, so it neither stands nor votes for a log that lacks it. It is stored in the
vote file, and also read from the lineage, for folders that entered under an earlier release. The separate check is
gone.

## Test

`OutgrownDiskTest.anAcceptedLossKeepsTheLongerLogAndTheShorterOneNeverLeadsAlone`, and
`LostSaleScenariosTest.afterAnAcceptedLossNoVoterLeadsWhileItIsStillBeingRefilled`.

## Review

By reading only. A floor and a forgotten entry from the old history are dropped on entering, and statuses do not cross
histories, so no old floor holds up the new one. Nothing was found.
