# After a restore, the ticket example refunded another fan's seat

## How it showed

It was found by reading, and then reproduced on a real node. Ada bought a seat after a backup, the backup was restored,
and Bo bought that seat. The restarted application refunded Ada's booking. That committed, and the seat was sold again
while Bo had it.

## Cause

A refund's condition says that nothing but a purchase has happened to the seats since the booking's position. A
`Booking` held no history, and in the new one that purchase was Bo's.

## Fix

A `Booking` holds its history, and `BoxOffice` answers Invalid (`OTHER_HISTORY`) to a payment, release or refund from
another. If its client knows no history yet, it reads first. `AsyncClient` has `history()` for this, as `KestrelClient`
does.

## Test

`TicketsOnAClusterTest.aBookingOfAnotherHistoryTouchesNobodysSeat`, which fails without the check.

## Cost

After a restore, a booking that survived must be made again from its order's key.

## Review

By reading, it holds: a client that knows its history sends it with each append. The changes to
`TicketsOnAClusterTest` only supply that history, and are as strict.
