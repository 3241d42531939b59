# Sourcing through Axon could skip an event

## How it showed

A tester of the clients sourced a show of 5,000 sold seats again and again, with no fault. Now and then one event never
reached the entity. The marker was still the head, so the seat was sold again. It took about 600 sourcings in a cold JVM,
and about 12,000 in a warm one.

## Cause

`PagedStream` ran its callback on a new thread for each page, while the last page's callback could still be running. Axon's
reducer then looks ahead from both threads, and its filtering stream keeps that entry in a plain field.

## Fix

A stream's callbacks never overlap. A page that arrives during one is announced after it.

## Test

`PagedStreamTest` forces the overlap, and fails without the fix.

## Cost

None was measured. The next page is still fetched during a callback.

## Review

The first tester's script then skipped nothing in 14,765 sourcings, and in 7,909 for a second tester.
