# Short reads waited behind subscribers that were catching up

## How it showed

On two cores, beside twelve subscribers that read a log of large events, an HTTP read of ten seats got no answer,
whatever its timeout. `Scan` had the same fault.

## Cause

Every page of every stream stood in one queue, for memory and then for a turn. Nothing bounded the time that a page took
to read, and nothing in the queue had a deadline.

## Fix

- Streams that are catching up first queue among themselves, so only as many as can read at once are in the shared queue.
- A page ends after 10 ms of reading, or 100 ms if it follows a long search.
- A read whose first page has had no turn by its deadline is Refused.

The same scenario now serves all of 1,095 reads, in a median of 4 ms.

## Test

`PagePoolTest.aShortReadWaitsForOnePageHoweverManyStreamsAreCatchingUp`, `aReadThatGetsNoTurnIsRefusedAtItsDeadline` and
`LargeBatchReadTest.aStreamsPageEndsWhenItsTimeIsUpAndSaysThatMoreFollow`. Each fails without its part of the fix.

## Cost

Sparse matches on a slow disk come in smaller pages. While a read waits for memory, it can see its deadline up to two
seconds late.
