# A follower whose reads hung held its clients' appends

## How it showed

In a review. An append that needed the follower's disk was Refused at its deadline, though the other voters were healthy. Before there were fronts, a follower forwarded it.

## Cause

The front waited for its pool without a limit of its own, and took any failure there for the append's.

## Fix

After 250 ms in the pool, or any failure, the append goes to the leader unresolved.

## Test

`FrontsTest.aFrontWhoseReadsHangLeavesItsAppendsToTheLeader`.
