# The example shop told a fan what was not so

## How it showed

An independent check of the guides and examples found it. A hold that was sent again got "You hold" after it had run
out. A second hold left the first with no way to pay. A seat that was refunded and sold again showed as sold twice.
Enter, pressed twice, bought standing tickets twice. With the cluster down, Pay advised pressing Hold.

## Cause

In that order: a duplicate's Committed was taken for the present state; the page kept one hold's key; the view left out
`SeatRefunded`; the form stayed filled in; and the payment borrowed the hold's answers.

## Fix

The shop reads the step after the hold, and answers by that. The page keeps all holds, and Pay takes them all. The view
deletes a refunded ticket. A purchase empties the form. Each answer is given its button's name.

## Test

`TicketsAppTest`: `aRepeatedHoldARefundAndAnOutageAreToldAsTheyAre`, `payTakesEveryHold` and
`aSecondEnterBuysNoMoreStandingTickets`.

## Cost

One read for each hold in the shop. The view has a new version, so a kept table is built again.
