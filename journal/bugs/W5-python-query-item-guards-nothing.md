# Python's `QueryItem` split a string into letters

## How it showed

`QueryItem(types=("SeatSold"), tags=("seat:A1"))`, which lacks two commas, made a clause that no event matches. A seat
was sold twice.

## Cause

Only `Query.of` and `Event` took a lone string as one name. `QueryItem` kept what it was given, and protobuf iterated
over it. An iterator, given to it or to `Query`, was empty at its second use.

## Fix

`QueryItem` treats its names as `Query.of` does. `Query` copies its items, and raises `TypeError` for anything that is
not a `QueryItem`. The TypeScript client already refused a lone string.

## Test

Three tests in `test_package.py`, which fail without the fix. The Python runner now gives lone names without a list in
every scenario.

## Review

By reading, it holds. Other wrong types in a query, clause or limit raise an error, or give a stricter guard.
