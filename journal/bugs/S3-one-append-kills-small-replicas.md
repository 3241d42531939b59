# S3. One legal append killed every small replica, and again at each start

## How it showed

An append of 10,000 events with 64 short tags each, 3 MB in all, made a read replica with 60 MiB of heap exit for want
of it. So did a group with 10 MB of keys. The batch stayed in the log, so each restart ended the same way.

## Cause

A memtable took a whole batch, however large: 640,000 names need about 30 MB. Its successor was then made with room for
as much again. While it was behind, the indexer also read the next batch before it had done with the last. And keys did
not count towards a request's size, so a batch could have 18 MB.

## Fix

- A batch that overfills a memtable is cut between two events, and goes on in the next. The slices are flushed like any
  memtable. The index's head moves only with the last slice, and a view ignores what lies beyond its head, so none sees
  a part of a batch.
- The files' checkpoint names the batch that they hold a part of. After a crash the index goes on from there, and only
  with that very batch. Such files are not given to another node or to the archive, and the last slice is flushed at
  once.
- A swollen memtable's successor starts empty. Control records are decoded one at a time. Nothing is read ahead while a
  large batch is waiting.
- A group's keys count towards its 8 MiB beyond their first 512 KiB. That leaves every lone append, and every group with
  UUIDs for keys, as legal as it was.

That was not enough. The largest entry still has about 11 MB, and a small heap has room for two copies. A replica that
received, indexed, scrubbed and handed on such entries at once held up to six, and died. Now one copy is for what is
arriving, and all others take turns at `LargeEntryLock`:

- The indexer lets a batch go while its slices are flushed, and reads it again.
- The scrubber rests between large records and not within one, and does not sample such a batch.
- The feeder keeps a large entry outside the heap while it allocates the answer, and the next turn waits until the
  answer has left the heap.
- The fetcher and the applied log let the last entry go before the next is asked for.

## Test

`LargeBatchTest`, `HandOverSimulationTest.withLargeBatchesOnASimulatedStore`,
`LimitsTest.aGroupsLongKeysCountTowardsItsSize`, and on real processes
`SmallNodeTest.aReadReplicaIndexesAndVerifiesAnAppendWithTheMostTagsAlsoAfterARestart` and
`SmallReplicaTest.oneThatHandsTheLargestEntriesOnOutlastsThemWhileItIsVerified`.

## Cost

- The index's checkpoint has a third format, written only while the files end within a batch. An earlier release that
  finds one rebuilds its index.
- A group of nearly 8 MiB whose keys are over 512 KiB in all is now Invalid.
- With under 160 MiB of heap, the indexer reads nothing ahead, and a slow child can hold its parent up for ten seconds
  for each large entry. Each entry of over a 32nd of the heap costs it a full collection or two.

## Still open

`SmallReplicaTest` shows the first two, as tests that are expected to fail. A larger heap avoids all three.

- A replica with 60 MiB cannot follow a log that already holds a batch of 18 MB. An entry arrives in one frame and is
  then copied. It would have to be sent in pieces, and indexed and scrubbed without being held whole.
- Nor can it hold 100,000 rules. They would have to be read from the index's files, one by one.
- Nobody waits for a turn for over 30 seconds, or for a child's link for over ten, so that a slow child or disk stops
  nobody for good. And compressing a frame for a network copies it out of turn. So a third copy is still possible there,
  and three of 11 MB may not fit. The replica then goes on after a restart.

## Review

A turn used to allow two seconds for its copy to be sent, and 200 ms for its callers to return. The test passed with
them on starved cores, also with replicas paused at random. But with both limits set to zero, as if they had run out,
one run in three lost a replica. So the next turn now waits until the collector has freed that copy. Four runs with
pauses then passed, and none gave up waiting. No test forces the old limits to run out.

The test of 100,000 rules, which is expected to fail, took 76 of its 120 seconds to die on starved cores. It now also
accepts a replica that never catches up.

By reading: counts, conditions and keys are cut off at the view's head; a slice and its checkpoint are ingested
together; copies and the archive refuse files that end within a batch; and `a69ddc4f` takes the third format for damage,
and rebuilds. Only the listing of tags can show a name from beyond the head, as it could before, and its one user counts
each at the head. `HandOverSimulation` now requires both the files' end and the head after a crash, and is as strict.

A second review, by reading: the wait for the collector cannot hang a node. It ends after 45 looks and then forgets the
copy, and each link has a writer of its own that takes no turn. A child that stops reading costs its parent those ten
seconds and 45 full collections. The expected failures no longer tell a full heap from another reason for never
catching up. Like all others, they are reported as skipped while the bug shows, and pass once it does not.
