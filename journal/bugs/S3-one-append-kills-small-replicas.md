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

That was not enough. The largest entry still has about 11 MB, an earlier build's has 19, and a small heap has room for
one such copy. A replica that received, indexed, scrubbed and handed on such entries at once held up to six. Now all who
need a whole one take turns at `LargeEntryLock`, and the others need none:

- The indexer lets a batch go while its slices are flushed, and reads it again.
- The scrubber rests between large records and not within one, and does not sample such a batch.
- A parent sends a batch of over 4 MiB, or over a 32nd of either heap, in pieces that it reads from its file. So a slow
  child holds only a piece, and no answer has to cross its link in five seconds whatever its size.
- The child gathers the pieces in a temporary file (`IncomingEntry`). In one turn it then checks the hash, applies the
  batch and writes it. What an earlier build sends whole arrives in a turn, and goes into the same file.
- A repair fetches in a turn, parks the answer outside the heap while it is decoded, and writes it in steps. It had made
  five copies. Learning a segment's digest reads only the start of the next batch.
- A backup reads in a turn. For a batch of over a quarter of the heap it is sent to the next node.

100,000 rules took about 50 MB as objects, and the index's audit kept their names too. A flush, a start and a scan of
the index each held their one stored value whole.

- A `RuleSet` is now a base and the changes since. Once those take a 48th of the heap they are packed into the base,
  outside it (`PackedRules`), where a rule costs the heap 32 bytes. That holds for voters and their sequencer too.
- The stored value is written and read outside the heap, and a page of rules decodes only those that it shows. Its
  format is unchanged.

## Test

`LargeBatchTest`, `HandOverSimulationTest.withLargeBatchesOnASimulatedStore`,
`LimitsTest.aGroupsLongKeysCountTowardsItsSize`, `EntryPieceTest`, `PackedRulesTest`,
`FeederTest.aChildThatIsSlowToTakeALargeBatchHoldsOnlyAPieceOfItAndHoldsNobodyUp`, and on real processes
`SmallNodeTest.aReadReplicaIndexesAndVerifiesAnAppendWithTheMostTagsAlsoAfterARestart` and all of `SmallReplicaTest`.

Those two classes used to ask for a verification at an HTTP route that does not exist, and ignored the answer. They now
verify, and require that it finds nothing.

By hand: a voter of `a69ddc4f` committed four groups of 19 MB for three small replicas with readers, one behind a link
of 2 MB/s, and a replica of `a69ddc4f` below them. Then the voter was upgraded and the small ones were emptied. All
followed both times. No test in the suite runs an earlier build as a parent.

## Cost

- The index's checkpoint has a third format, written only while the files end within a batch. An earlier release that
  finds one rebuilds its index.
- A request for entries, and its answer, have a field at their end that `a69ddc4f` ignores. Only an asker that has sent
  the first gets the second.
- A group of nearly 8 MiB whose keys are over 512 KiB in all is now Invalid.
- A large batch is written twice on a replica, and takes a round trip for each piece.
- With under 160 MiB of heap, the indexer reads nothing ahead, and waits while a large hole is being repaired. A slow
  child of an earlier build can hold its parent up for ten seconds for each large entry.
- Packed rules take memory beside the heap: their size for the index, again for its audit, and more during a flush. A
  look-up decodes the rule.

## Fixed later

[A small voter](S3-large-batches-kill-a-small-voter.md) died of such batches too, and
[rules of over 2 GiB](S3-rules-of-over-two-gibibytes.md) could not be stored.

## Limits

- Nobody waits for a turn for over 40 seconds, so that a hung disk stops nobody for good. A second copy is possible
  then. So it is when a repair replaces a whole file that holds a batch of 19 MB, and beside a slow child of an earlier
  build. The replica goes on after a restart.

## Review

These were made before entries went in pieces and rules were packed.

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

A third review, with pieces: a small replica fed two others while the voter committed 15 batches of 7 MiB, of the most
metadata and of 210,000 tags. Ten clients read and subscribed at the replicas, which were killed six times and paused
five times. None died by itself or rebuilt its index, and all verified with the voter's hash. Batches of 19 MB were not
tried under such load. The changed tests are as strict or stricter: the call that `CopiedIndexFilesTest` lost went to no
route, and so did nothing.

A small replica was also killed between two steps of a repair, once of a zeroed batch of 7 MiB and once of a lost
segment. Both times it started, and the file ended with the right bytes. One start took the half-written redo record for
damage, and warned of the disk.
