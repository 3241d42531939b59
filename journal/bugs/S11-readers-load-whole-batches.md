# S11. Large appends killed a small replica that had readers

## How it showed

Appends of 8 MB ran a small read replica out of heap while it had four subscribers, and four readers of 20 events.

## Cause

Where matches are dense, `PageReader` reads their whole batch instead of each event. Every reader had a copy of its own,
of any size, and was charged only for its page.

## Fix

It reads a whole batch only if the record's header says that it is no larger than two pages. Otherwise it reads the
events one by one.

## Test

`LargeBatchReadTest.aSmallPageDoesNotLoadTheWholeOfALargeBatch`.

## Cost

The events of a batch of over 512 KiB on a small node, or over 4 MiB on a large one, take a read each.

## Review

By reading only. Nothing was found.
