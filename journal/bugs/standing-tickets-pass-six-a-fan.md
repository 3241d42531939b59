# Standing tickets did not count towards a fan's six

## How it showed

An independent check of the guides and examples found it. By the guide Ada got nine tickets. In the shop Bo got twelve
in one order.

## Cause

The fan's rule and limit did not list `StandingSold`, and the shop's event had no fan. One event stood for several
tickets, and the rule counts events.

## Fix

Each standing ticket is an event with its fan's tag. The rule, the limit and `Audit` count it. A rule that sums lost,
because stored seat events have no amounts and would count as zero.

## Test

`ModellingGuideTest.standingTicketsArePaidByCardBeforeADeadlineAndCountTowardsTheSix`, and
`TicketsAppTest.aNewcomerBuysSeatsMeetsEachRuleAndWatchesTheRush`, which had asserted that one fan could buy 35.

## Cost

Up to six events an order in place of one. Standing tickets that the shop sold earlier name no fan, so they count only
on the floor.
