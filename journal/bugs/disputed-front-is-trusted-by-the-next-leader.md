# A front with a disputed index was trusted by the next leader

## How it showed

In a review. A leader fences a front whose findings differ from its own, and both audit their indexes, which takes hours on a long log. After a change of leader both nodes' findings were taken again, and at the full rate nearly all of them unchecked. A wrong index could then sell a seat twice.

## Cause

The fence lived only in the memory of the leader that set it.

## Fix

A node offers no findings from a failed comparison until an audit that began after it has ended (`Healing.isIndexDisputed`). A restart still forgets the dispute.

## Test

`FrontsTest.aFrontOffersNoFindingsToAnyLeaderUntilItsDisputedIndexHasPassedItsAudit`.
