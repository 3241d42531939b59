# The shop misled its buyers about holds and outages

**Found by** an independent use of the example in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| An expired hold still looked held, and could count down another fan's. | The page knew a hold only by its seat, and learned of its end only when Pay was pressed. | A hold is known by its position. When the view lacks it, the page sends the order again, and the store says what became of it. |
| With no majority it said "You can still buy". | It said so of any trouble in the view. | It first tries a fresh read. |
| Buying one's own held seat said that it was taken. | The view had no holder. | It has, so this works in another tab too. |
| A frozen application looked healthy. | No call had a timeout. | 5 s for a look, and 45 s for an order, whose key is kept. |
| The console could not explain its refusals. | It sent limits. | In a cluster of its own it sets rules. It does not in another's, where they would bind every client. |

**Tests.** `TicketsAppTest`, in a real browser. Its case of an expiry no longer presses Pay, and demands that the page say so unasked.
