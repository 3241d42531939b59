# The index saved a batch without events before its own log had

## How it showed

A tester read that `Flusher` waits for the log by position alone. On a scripted node whose disk had stalled, a rule
change was applied from memory and saved by the index. The check behind `verify --data` then said that the index "holds
events beyond the end of the log", although nothing was damaged or lost.

By reading, no answer could be wrong. The index takes only committed batches. At a start, `Indexer` shows no view until
the applied log has passed the index's head, by hash, and rebuilds the index if it does not.

## Cause

Closed keys and rule changes take no position, so a log that lacked their batch seemed to have come far enough.

## Fix

The flusher also waits until the synced log's head is not before the memtable's: `SyncedLog.has`.

## Test

`BatchesWithoutEventsTest.theIndexSavesNoRuleChangeThatItsOwnLogLacks` fails without the fix. `itSavesOneThatTheLogHas`
shows that the flush goes on once the disk has the batch.

## Cost

Beside a stalled disk, such batches stay in the index's memory, as events do.
