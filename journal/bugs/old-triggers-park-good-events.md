# Triggers that an earlier build left in an H2 file had every event parked

## How it showed

A tester of the views killed a view of `fe311f54` that wrote to an undeclared table, and rebuilt it with a later build.
All six events were parked.

## Cause

That build's trigger stayed on the table, and its class `H2Guard` is gone. H2's error for that was blamed on the event.

## Fix

A trigger that H2 cannot load now stops the partition, like a missing table. The status names the class, and the guide
says what to drop. Dropping it at the start lost: it is the only sign that the table may hold a part of a transaction.

## Test

`H2FileTest.aTriggerWhoseClassIsGoneStopsTheViewAndParksNothing`, which fails without the fix.

## Cost

The view waits for a person.
