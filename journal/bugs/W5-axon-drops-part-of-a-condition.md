# Axon's `either(x, havingAnyTag())` became `x`

## How it showed

With such criteria, sourcing missed events and an append committed after a rival's. Axon's own engine gave those events,
and rejected the append.

## Cause

`Translation` built its query from `flatten`, which leaves out an alternative that matches everything.

## Fix

It first asks the criteria whether they match an event with no tags and a type that nobody names. If they do, the query
is `Query.ALL`.

## Test

`EngineTest.anAlternativeThatMatchesEverythingIsNotDropped`, which fails without the fix.

## Review

By reading, it holds: a query can only become wider, and no other alternative is left out.
