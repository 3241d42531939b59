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
for a folder of `d09e3105`. `DispatcherTest.everyPromiseHoldsWithLongKeysAndLeadersOfAnySize` is the seeded one.

## Cost

No change of format. While a leader has only part of a consumer's state, its `position` stands still, it reads no
further, and a strict consumer's later parked messages cannot be discarded until earlier ones are settled.

## What remains

A batch that `d09e3105` has already written cannot be made smaller. Every node holds an entry whole, stored and unpacked,
and its rows again in the memtable. So a node of 60 MiB cannot pass one of tens of megabytes, and needs a larger heap. To mend
that, the log, the feed, the hash, the index and its audits would all have to take an entry in pieces. That was not tried.
`ConsumerMemoryTest.aSmallReplicaFollowsALogWithAHugeBatchOfDeferrals` is expected to fail.
