# Any other event with a seat's tag stranded or freed that seat

## How it showed

An independent check of the guides and examples found it. A `SeatRepriced` on a held seat dropped its release, and
nobody could buy the seat again. The shop called a seat taken that had only been repriced. `SeatMap` showed a sold seat
as free after a `TicketIssued`.

## Cause

The guide and `BoxOffice` asked about a seat by its tag alone. `SeatMap` took any unknown type for a release.

## Fix

Every such query names the types of an order's steps. The example has them once, in `TicketEvents.STEPS`.

## Test

`ModellingGuideTest.theBoxOfficeAndItsMapPassOverAnotherServicesEvents`, and
`anotherServicesEventNeitherStrandsAHoldNorFailsItsPayment` for the guide.

## Cost

The benchmarks run `BoxOffice`, so their query on a seat has five types. The effect on their figures was not measured.
