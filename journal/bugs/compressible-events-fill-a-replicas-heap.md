# Very compressible events filled a read replica's heap

## How it showed

A review paused a read replica, appended 1,000 events of a megabyte of zeros, and resumed it. It died of `OutOfMemoryError`. A follower whose disk stalls takes the same path.

## Cause

`AppliedLog` must keep a batch until the disk has it, and the batch kept the blocks that the indexer had unpacked. Replicas and followers limit what waits for the disk by stored bytes, and each of these
events is stored in a few hundred. The tests of small nodes had all been given data that does not compress.

## Fix

Of the batches that wait for the disk, only the newest may keep unpacked blocks, up to four times the memory for recent batches. The others stay packed, and each reader unpacks for itself.

## Test

`SmallNodeTest.aReadReplicaCatchesUpOnEventsThatCompressToNothing` and `AppliedLogTest`. Both failed before the fix.
