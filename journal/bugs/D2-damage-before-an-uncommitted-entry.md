# D2. One flipped bit before an uncommitted entry stopped a node, and kept it down

## How it showed

A deposed leader had an entry that nobody else had, and the header before it was damaged. Started again, it waited for
ever for a repair. Running, it exited when the new leader told it to truncate.

## Cause

A repair asks for a voter that has the next readable entry, and here none did. A truncation reads the header of the
entry that it keeps, and damage there was fatal.

## Fix

If no voter has that anchor, the repair takes one whose entry at the end of the hole leads to the next entry here, by
the hash chain. That entry must also have the anchor's term, so that both come from one leader's log. Or it must be
committed, and follow an entry that the two logs share. The node does not count as having lost data. A truncation that
meets damage waits for the repair.

## Test

`DamageAtStartTest.beforeAnEntryThatNobodyElseHas`, `LogRepairerTest`, and
`DamagePolicyTest.aTruncationWaitsUntilTheEntryThatItKeepsIsRepaired`.

## Review

The first fix went by the term alone, and so brought a new bug. While the voter with the anchor was away, a log that had
forked within the history filled the hole with its own sale: `LogRepairerTest.butNotFromALogThatHasForked`. It also
found nobody if the uncommitted entry was the first of its term. Both are fixed as above.

By reading, a truncation that waits holds no lock that the repair needs, and ends when the node stops.
