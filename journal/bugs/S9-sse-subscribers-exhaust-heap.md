# S9. Well-behaved subscribers over HTTP killed a node

## How it showed

Clients subscribed from the start of a log of 100 KB, read everything and stayed. About 3,200 of them exhausted a heap
of 512 MiB.

## Cause

Each `Response` kept its buffer at the largest size that it had reached, 128 KiB, and each stream kept a JSON generator
with buffers of its own. A subscriber is charged 32 KiB.

## Fix

A stream keeps no buffer between deliveries. Generators borrow theirs from one bounded pool.

## Test

`HeldMemoryTest.subscribersOverHttpThatHaveReadEverything` compares the live heap with the account.

## Cost

Each chunk of an answer allocates its buffer anew. That was not measured.

## Review

By reading, no way round the fix was found.
