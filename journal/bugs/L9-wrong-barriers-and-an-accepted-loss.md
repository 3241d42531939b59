# The wrong disks' barriers outrank a right disk that lags, or that returns after the accepted loss

## How it showed

A tester of the operator's tools attacked [the earlier fix](L9-wrong-disks-outrank-the-right-one.md). Three disks were
rolled back to one event, elected a leader, and stopped with their verdict. Each case showed in two runs of two.

- **Late.** The loss was accepted, and then a right disk with 26 events returned. It joined the new history and set its
  log aside, where it should have stopped. Five of those events were in no archive.
- **Lag.** A right disk with 20 of the archive's 21 events was started, and then the loss was accepted. The new history
  had one event.

## Cause

Logs are ranked by their last term, and then by length. That is sound only while every leader holds all that was
committed, which a leader of wrong disks does not. `Lineage.covers` takes such a leader's barrier to cover any log of an
earlier term. A right disk that lacks the archive's end takes the others' verdict, so nobody gives way to it, and
`HistoryView` ranks it last.

## Fix

- **Late.** A lineage now has the head of its base's log. A voter whose own head is later does not enter that history,
  and stops once it commits. A process that agreed to the history is exempt, since its majority may need it.
- **Lag.** If nobody holds the archive's end, a voter with the verdict gives way to one that holds all its batches and
  more. As before, it sets aside only what holds no batch. It asks with a new call, `CHAIN_REPORT_OF_ANY_LOG`, which
  voters with the verdict answer too. Those answers are never counted towards a majority.

Comparing the voter's commit index with the base's was rejected: after a reboot it is only the last checkpoint's, and
the wrong disks' barriers count as entries too.

## What was left

Heads cannot tell a fork that is no longer than the kept log from a log that merely lags.
[Chains are compared](L9-shorter-fork-joins-an-accepted-loss.md) for that now.

Two more ways have [their own account](L9-wrong-disk-is-ranked-before-it-gives-way.md).

## Test

In `BehindTheArchiveTest`: `aRightDiskThatReturnsAfterTheLossWasAcceptedStopsAndKeepsItsLog` and
`anAcceptedLossGoesOnFromARightDiskThatLacksTheArchivesEnd`. In `HistoryViewTest`:
`laterBatchesAreNotGivenUpToALaterTermByAVoterThatDidNotAgree`. The first two fail without the fix. Both of the
tester's cases pass with it.

## Cost

- The file `lineage` and a voter's answer about its history end with 32 more bytes, which `a69ddc4f` skips. A history
  that it begins or passes on has no head, and is entered by terms alone.
- A voter cannot tell whether its last batches were acknowledged. One with an uncommitted tail of an earlier term, beyond
  the kept head, now stops instead of joining. If it had agreed, and restarts before it enters, the new history may lack
  a majority until that voter is emptied and the loss is accepted again.
- A loss that is accepted may keep batches of a lagging right disk that were never acknowledged.
