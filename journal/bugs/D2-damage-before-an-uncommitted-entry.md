# D2. One flipped bit before an uncommitted entry stopped a node, and kept it down

## How it showed

A deposed leader had an entry that nobody else had, and the header before it was damaged. Started again, it waited for
ever for a repair. Running, it exited when the new leader told it to truncate.

## Cause

A repair asks for a voter that has the next readable entry, and here none did. A truncation reads the header of the
entry that it keeps, and damage there was fatal.

## Fix

If no voter has that anchor, the repair takes one whose entry at the end of the hole has the anchor's term. Both entries
then come from one leader's log, so by Raft's log matching they are the same up to there. The node does not count as
having lost data. A truncation that meets damage waits for the repair.

If the uncommitted entry is the first of its term, no voter matches. That case is not fixed for a node that needs the
entry in order to start.

## Test

`DamageAtStartTest.beforeAnEntryThatNobodyElseHas`, and
`DamagePolicyTest.aTruncationWaitsUntilTheEntryThatItKeepsIsRepaired`.
