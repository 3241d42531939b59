# An Axon token that was made by hand compared wrongly beyond a fork

**Found by** an independent check of cursors.

**How it showed.** `new KestrelTrackingToken(history, number)` takes a cursor or a position. Given a cursor, it was never the lower bound of
two segments, so the stream would begin at the other's place and skip its events. Given a position, it covered no event beyond the fork, so
they would come again. Both were seen on the tokens alone, with no processor.

**Cause.** It has no fork points, so it kept one number as both cursor and position.

**Fix.** Beside another token of its history, it borrows that one's fork points.

**Test.** `TokenOrderTest`.
