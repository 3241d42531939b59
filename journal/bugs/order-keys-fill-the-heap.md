# One append's order keys killed leaders and small replicas (CRASH2)

Found by independent checks of consumers and of scopes.

## How it showed

With 30 to 100 ordered consumers, one append with 1,000 keys of 1 KB ended each leader in turn with `OutOfMemoryError`.
If the leader lived, it wrote one batch of 30 MB, which ended a small replica.

## Cause

The share was tested before a message came in, so each consumer took one of any size: 2 MB of keys. Restoring, refilling
and replaying tested nothing. A batch's changes were bounded in rows and not bytes, once for all consumers' steps. Of the
same kind: 80 KB of positions for a message of 10,000 events, shares that were handed out while there were fewer
consumers, and a small successor that loaded all of a large leader's state.

## Fix

- Every message comes in through a gate of `MemoryShare`. One whose keys do not fit waits outside until they are free,
  and then comes in without them, and nothing follows it until it leaves or they fit. A consumer beyond its share read no
  further before, so the message waits for no more than it did.
- `StateLoader` restores open messages as room allows. Deferrals that do not fit stay in the index, and are worked off
  in passes of 64 KB a step.
- No consumer takes a step while 128 KB of changes wait for a batch. Positions take a bit each. A consumer grows only
  into what is left of the budget for all.

## Options that lost

| Option | Why not |
|---|---|
| Keys as references or hashes | 1,000 entries in a map take 200 KB however short each is, which is 20 MB for 100 consumers. Old rows would still not fit. |
| A message goes alone by its keys' bytes | It would wait for every stuck key, and not only for its own. |
| A sweep of the log in place of deferrals that do not fit | One stuck key would stop it, and it needs a new row. |

## Test

`ConsumerMemoryTest.oneAppendWithTheLongestOrderKeysGoesOutInItsTurn`, and `aFolderWithMoreDeferredKeysThanTheHeapIsWorkedOff`
and `aSmallReplicaFollowsALogWithAHugeBatchOfDeferrals` for folders of `d09e3105`. `DispatcherTest.everyPromiseHoldsWithLongKeysAndLeadersOfAnySize` is the seeded one.
If every message and deferral is let in, the first two and `aFolderWithMoreOpenKeysThanTheHeapIsWorkedOff` fail, as the leader dies.
The replica's test fails if long names stay on the heap.

## Cost

No change of format. While a leader has only part of a consumer's state, its `position` stands still, it reads no
further, and a strict consumer's later parked messages cannot be discarded until earlier ones are settled.

## Batches that are already in a log

A small replica still died of the 30 MB batch that `d09e3105` had written. The first guess was that it needed streaming
decompression. But so large a section is stored plain and read in place, and the second copy was the memtable's.
`LongNamedRows` keeps names of 160 bytes or more outside the heap. The replica then passed the batch with 48 of its 58 MiB
live, and again after two restarts. For that moment its process has those 30 MB beyond its usual size.

## What remains

Every node holds an entry whole, as one array. By those figures a node of 60 MiB cannot pass one of about 35 MB or more,
and needs a larger heap. Nor has it room if two readers want one of 30 MB at once. To mend that, the log, the feed, the hash,
the index and its audits would all have to take an entry in pieces, which was not built.
`ConsumerMemoryTest.aSmallReplicaFollowsABatchThatIsLargerThanItsHeap` is expected to fail.

**An attempt** let a small node's heap grow to 192 MiB, with every budget still worked out from 60
([the patch](../paths/growing-heap/growing-heap.patch)). That test then passed. But the collector grows the old generation before it collects it. Following 90 MB of
ordinary appends, a replica peaked at 240 MiB in place of 172, in one run of each. So every small node would outgrow its 200 MiB, for a batch that no release writes
any more, and no test of a small node would show a leak. It was left out. Keeping the entry outside the heap was only surveyed: 54 files handle its array.
