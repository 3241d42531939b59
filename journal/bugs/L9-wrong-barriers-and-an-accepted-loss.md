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

Both are open.

## Test

`ops-late-right-disk-joins-the-new-history` and `ops-wrong-barriers-outrank-a-right-disk` in `lab/known-bugs`.
