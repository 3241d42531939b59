# A crowd of stuck subscribers got a read refused

`HttpReadTest.aCrowdOfStuckSubscribersKeepsNobodyElseOut` failed in about one run of 29. Beside 40 subscribers that read
nothing, a read of one event got 503, "this node is overloaded".

## Cause

All readers waited in one line for room for a page. A stuck one keeps its room for a second before it is cut off, and that
node had room for one or two pages. So the line took 20 to 40 seconds, and a read's first page may wait for five.

The test mostly passed by luck. A waiter left the line once a second to see to its call, and joined it again at the back,
which shuffled the order. The first in line also gave up its place after about a second, just as the reader ahead of it
could be cut off.

## Fix

Pages without a deadline first queue among themselves, so that at most one of them is ahead of a read. The first in line
keeps its place for two seconds. A read now waits for about two seconds at most, however many subscribers are stuck.

We did not put reads first outright, since a steady flow of them would then stop every stream. A new subscription, and the
later pages of a long read, still wait their turn in the crowd. They are never refused for that. Reads that are stuck
themselves still share one line with other reads.

## Test

`PagePoolTest.aReadWaitsForOnePageHoweverManySubscribersWaitForRoom`. Without the fix, all 30 pages go before the read.
