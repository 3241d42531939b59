# The guide's checkout sold a seat twice

## How it showed

An independent check of the guides and examples found it. A prolongation that came after its hold had run out committed,
and Ada then paid for Bo's seat. After a promotion that lost her hold, her payment committed too, once the new log had
passed the hold's position. By reading, the limit on a code took only `SeatSold`, so the refund of a paid hold returned
a use that was never taken.

## Cause

The checkout was scattered over two pages, partly as prose. The prolongation had no condition. The payment's
`noneAfter(seat, heldAt)` said that nothing had followed the hold, but not that the log had the hold.

## Fix

The guide has one record, `Hold`, with every step. Each hold has a tag. Every later step goes through one method, with a
condition that nothing has followed the step before, and a limit that falls below zero if that step is missing. No step
has a position. A prolongation is a release and a new hold in one append, so rules, views and the audit need no new
type. The limits and rules list the types of holds.

The other option was to store the history with the position, as `BoxOffice` does. It lost because each copy of the
recipe would have to judge ancestors, which `BoxOffice` itself got wrong. The limit alone would be safe, but could not
tell a hold that has ended from one that was lost.

## Test

`ModellingGuideTest` holds the guide's code, and sets the guide's rules. It sends steps twice, through expiry, a vouch
and a restore, and then audits the three rules. With the earlier guide only its comparison with the page can fail, since
the test has its own copy of the recipe.

## Cost

One more tag an event, and a limit on each later step. No format changes.
