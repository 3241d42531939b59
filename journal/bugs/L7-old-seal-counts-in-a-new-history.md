# An old seal counted in a new history

Part of [one design](../who-may-vote.md).

## How it showed

A node was started on a spare machine, a loss was accepted, and a sale committed. The node was then started on its first
machine again, entered the new history as vouched for, and elected a voter that lacked the sale.

## Cause

Any process that was trusted in the old history was trusted in the new, though its node might already have made promises
there from another machine.

## Fix

The lineage lists the boot ids of all the processes that agreed to it, and only those count at once. They are trusted
since the base, so one that hangs, is replaced and enters later is [superseded](L6-replaced-process-still-votes.md).

## Test

`HistoryViewTest.trustFromTheOldHistoryIsWorthNothingInTheNew`, and
`SupersededProcessTest.aProcessThatEntersANewHistoryLateIsNotCoveredSo`.

## Cost

A voter that restarts between agreeing and entering counts as rebooted. An emptied one counts as having lost data, so
with the third voter gone the loss must be accepted again. Schedule M2 of [the fault
check](../check-after-the-first-fixes.md) showed that, and it is open.

## Review

By reading only. Nothing was found. `HistoryViewTest`'s lineage now lists every willing process, as the fix requires,
and its assertions are unchanged.
