# W3. A wrong index with right checksums passed `verify`, led, and sold a seat twice

## How it showed

One tag was taken out of a stopped follower's index, through RocksDB, so that every checksum stayed right. That is what
a bit that flips in memory leaves behind. `kestrel verify` passed the node. Given the lead, it sold the seat again.

## Cause

The scrubber compared the index with one batch of each segment, and otherwise checked only checksums. A sample cannot
find an entry that should not be there at all. Only a copied index was read in full, and when such a copy failed, nobody
told the voter that it came from.

## Fix

- `IndexAudit` reads every entry of the node's own index from one snapshot (`ContentScan`), computes the digest of the
  log through the same head, and compares the two. It does not trust the digest that the index stores, which an earlier
  release leaves out, but a mismatch with that one ends the audit early. An index that fails is rebuilt or copied.
- Each pass of the scrubber includes an audit. It keeps the log's digest, so only its first audit reads the whole log.
- `kestrel verify` runs an audit from the log's start, and so does `verify --data` (`ClosedIndexCheck`).
- A node that rejects a copied index tells the source, and the voter that gave the digest. Each audits its own at once.

The audit covers the files. What is only in memory is covered once it has been flushed, within 30 s. Bloom filters and
caches are still checked only by the sampled batches. A wrong index can answer until the audit reaches its end.

## Test

`WrongIndexTest`, for the scrubber, `verify` and `verify --data`; all six cases failed without the fix.
`CopiedIndexFilesTest.anIndexThatLacksOneSeatIsNotUsedAndAnotherVotersIs` now also requires that the source heals while
its scrubber is stalled. `HandOverSimulation` audits the files as it goes.

## Cost

- A pass reads the index twice, and the first one after a start reads the log twice, at the same rate as before.
  `verify` reads both twice.
- While an audit reads the index, files that compaction has replaced stay on the disk. It lets them go if the disk
  fills.
- One new peer call, `INDEX_REJECTED`. An earlier release refuses it, which is ignored.

## Review

A sound index could be condemned for ever. A leader whose index has lost a key may commit that key again, and no index
has the digest of such a log, so every node rebuilt its own after every audit. Now an index that was made afresh, and
misses the digest by exactly as much as the one before it, is kept and reported (`KnownMismatches`). The sample leaves a
key that leads to a later append to the audit. `WrongIndexTest.aKeyThatWasCommittedTwiceDoesNotHaveItRebuiltForEver`
shows it; without this, three passes made three rebuilds. Such a log still costs one rebuild after each start, and its
index cannot be copied.

By reading: the audit's iterator pins one state of the files, and a reopened store ends it with no verdict. A Bloom
filter that is wrong with a right checksum is still found only by the sample.
`CopiedIndexFilesTest.anIndexThatLacksOneSeat…` and `ArchiveRestoreTest.aCheckpointThatLacksOneSeat…` keep every
assertion. They stall the scrubber, which would otherwise mend the index before it is copied, and are as strict.

## The second fix

**A wrong Bloom filter.** A scan does not read the filters, and a look-up believes them, so a filter that was built
wrongly hid a sold seat from reads and conditions, and passed every check. Now `LookUpCheck` looks up each entry that the
scan finds, and requires the same value: in the audit, in `verify --data`, and before a copied or restored index is used.
An entry that a flush has changed in between is read both ways again, at one moment. Three tests in `WrongIndexTest` forge
such a file, and each failed without this.

**A key that was committed twice** cost a rebuild after each start. The excused mismatch is now kept in `index/excused`,
which earlier builds ignore. `aKeyThatWasCommittedTwiceDoesNotHaveItRebuiltAfterEachStart` failed without it.

The look-ups cost about 2 µs of CPU an entry. For 2 million events with random keys, on a busy machine, `verify --data`
took 13 and 14 s instead of 5, and the check of a copied index 7 and 9 s instead of 3. The scrubber's share of the time is
bounded, so its passes are longer instead. They also pass through the index's cache, whose shards are now at least 8 MiB.

What only memory holds is not audited, such as the filter of all tags and the cache of tails. A bit that flips there is
like one that flips in the code that reads them: nothing in the process can rule it out. It ends with the process.

## Review of the second fix

No sound index was condemned: not in 33,000 audits beside 29,000 batches with flushes and merges, nor by an audit in each
round of `FullDiskTest`, which also reopens the index. `SmallReplicaTest` passes. Nothing had tested the second reading
of an entry that has changed, so `ConcurrentUseTest.anAuditCondemnsNothingThatFlushesAndMergesChangeUnderIt` does, and
fails without it. A filter that hides only one file's part of a value is found too:
`WrongIndexTest.itFindsOneThatHidesOnlyWhatOneFileAddsToATag` fails if the check asks only whether the key is there.

The two expected failures in `WrongIndexTest` became assertions that require more.

## The third fix

A wrong index still answered until its audit ended, which takes hours on a long log. The last version of this page
argued that nothing could be done. That holds for a file that is wrong already. But a file becomes wrong in only a few
places, and at each there is a second account to hold it against before it is used.

| Where a bit flips | What now stops it |
|---|---|
| In a memtable, or while a flush or a sweep writes | `NewFilesCheck` reads the files back before they are ingested. What they add, less the tails that they replace, must equal a sum that the memtable took from the batches. |
| While a Bloom filter is built | RocksDB asks the filter for each of its keys (`detect_filter_construct_corruption`). |
| In a block in RocksDB's cache, which look-ups and merges believe | Each entry has a checksum of 16 bits there (`block_protection_bytes_per_key`). |
| While a merge writes | RocksDB reads its output back before it uses it (`paranoid_file_checks`). |
| Under an earlier release, which had none of these | `FirstAudit` runs before the index answers anything. |
| On another node | As before, a copy is checked in full before it is used. |

The empty file `index/checked` says that an index began empty or has passed such an audit. An earlier release leaves it
in place, so it is dropped if the settings that RocksDB saved last are not this release's. Those are written as part of
opening the index, so no crash of this release can cause an audit, or skip one. The first audit holds the files against
the digest that they store, which came from the batches. Only without one does it read the log. If that log is then
found damaged, the index is used unaudited, since no other could be made either.

### Test

`FlippedBitTest` flips each bit of a flush and of a sweep in turn, and changes a memtable. Each flip must be refused, or
leave files that pass an audit. In `WrongIndexTest`, `oneThatAnEarlierReleaseHasWrittenToHidesNoSale`,
`norDoesItInventOne` and `aSoundOneIsAuditedOnlyOnceAndKept` cover the first audit. All of these failed with the checks
switched off.

For RocksDB's three checks, a test requires only that they are on. One was tried by hand, by flipping a bit of a cached
block through `/proc/self/mem`. Before, a look-up gave the wrong value, and a merge wrote it into the files. Now both
fail, and the files stay right.

### Cost

- `IndexBenchmark`, 12 million events, `spread`, once each on two cores of a busy machine: 94 s of CPU instead of 69,
  and 304,000 events a second instead of 416,000. Median look-ups took up to a third longer.
- After an upgrade, and after each step back and forth, a node is not ready until it has read its whole index on one
  thread. A rolling upgrade goes on serving. A sole voter, or a cluster that was stopped for it, does not.
- A flush that fails its check has the whole index rebuilt or copied, though the files are sound.

## What stays open

- **A flip that passes these checks** is still believed until the audit ends. That takes one in the microseconds between
  two of them: in a batch after its checksum was verified and before it is summed, in a block as it is unpacked, or in a
  value as a merge joins it. So does a program that edits the files with this release's settings.
  `WrongIndexTest.itGivesNoWrongAnswerBeforeItsAuditEnds` forges such a file, and is expected to fail.
- **What only memory holds** answers without a check: a memtable until its flush, within 30 s, and the filters and
  caches on the heap until the process ends.

Neither can be closed within one node. Each check compares two accounts, which one process made from one input, and a
bit can flip in that input, or in the answer after the last check. Nor can a look-up tell by itself. Take two logs that
differ in one tag of one event, and the index of the one that lacks it. It is well formed beside either, so "no such
event" is wrong beside one of them, and the node cannot know which event to read.

Only a second voter that judged every append and answered every read would close it. That is another commit protocol,
and a sole voter and a read replica have no second one. Memory that corrects its errors is the remedy.
