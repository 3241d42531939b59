# S3. One legal append killed every small replica, and again at each start

## How it showed

An append of 10,000 events with 64 short tags each, 3 MB in all, made a read replica with 60 MiB of heap exit for want of
it. So did a group with 10 MB of keys. The batch stayed in the log, so each restart ended the same way.

## Cause

A memtable took a whole batch, however large: 640,000 names need about 30 MB. Its successor was then made with room for as
much again. While it was behind, the indexer also read the next batch before it had done with the last. And keys did not
count towards a request's size, so a batch could have 18 MB.

## Fix

- A batch that overfills a memtable is cut between two events, and goes on in the next. The slices are flushed like any
  memtable. The index's head moves only with the last slice, and a view ignores what lies beyond its head, so none sees a
  part of a batch.
- The files' checkpoint names the batch that they hold a part of. After a crash the index goes on from there, and only with
  that very batch. Such files are not given to another node or to the archive, and the last slice is flushed at once.
- A swollen memtable's successor starts empty. Control records are decoded one at a time. Nothing is read ahead while a
  large batch is waiting.
- A group's keys count towards its 8 MiB beyond their first 512 KiB. That leaves every lone append, and every group with
  UUIDs for keys, as legal as it was.

## Test

`LargeBatchTest`, `HandOverSimulationTest.withLargeBatchesOnASimulatedStore`,
`LimitsTest.aGroupsLongKeysCountTowardsItsSize`, and on real processes
`SmallNodeTest.aReadReplicaIndexesAndVerifiesAnAppendWithTheMostTagsAlsoAfterARestart`.

## Cost

- The index's checkpoint has a third format, written only while the files end within a batch. An earlier release that
  finds one rebuilds its index.
- A group of nearly 8 MiB whose keys are over 512 KiB in all is now Invalid.
