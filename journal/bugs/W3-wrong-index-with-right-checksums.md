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

## What stays open

A wrong index answers until its audit ends. `WrongIndexTest.itGivesNoWrongAnswerBeforeItsAuditEnds` shows it, and is
expected to fail. This is reasoning, and no code was tried.

The harmful answer is "no such event". An event that the index names can be checked in the log with one read, but one
that it leaves out may be anywhere. Take two logs that differ in one tag of one event, and the index of the one that
lacks it. Its files are well formed beside either log. So a node that answers without having read that event, or a
second account of it, is wrong beside one of them, and it cannot know which event to read. That leaves these ways.

| Way | Why it is no fix |
|---|---|
| Audit before the node serves | A start would read the whole index and log, which takes hours, while a restart of all voters serves nothing. And it covers only the files of that moment: each flush and merge writes new ones. |
| Audit each new file before it is used | RocksDB puts a merged file in force by itself. The audit compares one sum of all entries, and the log has no sum for one file's share. It would also miss a file that is changed later, as in the test. |
| Have a second voter judge every append, and answer every read | This is sound if only one index is wrong. But it is another commit protocol, in which each commit waits for a follower's index. A sole voter and a read replica have no second one. |
| Have each look-up prove itself against a root in the log, as in a Merkle tree | This is sound for the files, but it is another index. A bit that flips before the root is computed is still believed. |

So no fix exists within this index and this protocol, and the time until the audit ends is what can be bounded.
