# LOSS13. The last quarter of a second

Found by an independent reading of the limits that the documents admitted.

## How it showed

Damage to a voter's last writes, with a power cut, passed for an unfinished write: the entries were dropped, and the node
could be vouched for. A killed read replica lacked events that it had served, so a promotion lost them.

## Cause

Among three voters or more, `log/synced` was synced four times a second. A replica served from memory, and wrote as often.

## Fix

Every voter syncs the mark after each write and before it acknowledges, as one or two voters did. A replica syncs a
delivery before it applies it or hands it on.

Two cheaper ways fail. To count every torn end as a loss would stop the cluster after an ordinary power cut under load. To
sync the mark beside the entries lets it reach the disk first, and then a tear looks like damage.

## Test

`LastWritesTest.itsSyncedMarkCoversEveryEntryThatItHasAcknowledged` and `ReplicaLogTest`. `LogSimulation` shows that a log
with such a mark reports every loss.

## Cost

Each commit waits for two syncs in a row, not one. Each level of the replica tree adds a sync to the lag, and a replica
whose disk is full or hung falls behind at once. Neither was benchmarked, so the published figures are from before.
