# Sampled appends waited for the leader's index

## How it showed

In a review. While the leader's index stood still, each sampled append of a front that was further on waited until its deadline. Below 100 a second that is every append. None reached the sequencer, so the window never filled, and nothing told the leader to give way.

## Cause

To resolve a sample again, the leader needs its index at the front's head, and it waited for that as long as the caller would.

## Fix

It waits 250 ms at most. Then it drops the findings, and resolves the append as it does its own clients', from the index as it is and the window.

## Test

`FrontsTest.aSampledAppendDoesNotWaitForALeadersIndexThatIsBehindTheFronts`.
