# HANG3. A voter was left between two sibling histories

## How it showed

Both cases came from reading [the earlier fix](HANG3-base-alone-in-its-history.md). A crash in the step into a sibling history left the node
refused for good. And with one voter in each of two siblings and the third dead, no vouch could reach a majority in
either.

## Cause

The step overwrites `lineage` first, and only the old lineage shows that the two histories are siblings. A voter left
its own history only for one in which a running process was confirmed, which takes a majority.

## Fix

The old lineage is kept in `lineage-left` until the step is over.

On an operator's word, a voter with no entry of its own history joins a sibling that has had a leader, or else has the
better base. The order is total, so two voters never change places. Its status names the command. A second vouch then
finds a majority.

## Test

`InterruptedStepTest`, and `PledgeTest.orOnAVouchIfThatHistoryNeedsItForAMajority`. `ForkSimulation` takes the new step
too.
