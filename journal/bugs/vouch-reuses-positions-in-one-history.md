# A vouch could reuse positions under the same history id

## How it showed

Two disks of three went back to a snapshot and their machines rebooted, while the third voter was away. The status
advised `member vouch --all`. After it, a seat that was sold at position 2 was sold again at position 2. The id was the
same, so the first buyer's client, views and read replicas went on as if nothing had happened.

## Cause

The vouch made the processes count in the history that they had, and nothing can check an operator's word.

## Fix

[Every vouch begins a history](../vouch-begins-a-history.md), which names its ancestors and their fork points. Whoever has
seen beyond the fork point is stopped. `Rejoin.vouch` is gone, and with it the case of a voter that had to be vouched
for twice.

## Test

`NewHistoryTest` on real processes, `VouchTest`, `ForkSimulationTest`, and the case of `ProvenOldDiskTest` that was
expected to fail.
