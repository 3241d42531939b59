# S13. Idle connections kept long URLs, and three other things held more than their charge

## How it showed

Connections each sent one URL of 250 KB, read the answer and stayed, until the node ran out of heap. Unknown fields in
UmaDB's subscriptions, cancelled look-ups that waited for a far position, and pipelined requests with no token held
about three times their charge.

## Cause

The HTTP decoder parses each line in a buffer that never shrinks, but the charge ended with the head. An unknown group
of two bytes was charged as a string, and a header too. Nothing was charged for a call's thread, unless it served a
stream.

## Fix

- `HeadMeter` keeps the charge for a connection's longest head until it closes.
- An unknown field, and each two bytes of an unknown group, count as six fields.
- A call pays 6 KiB for its thread, until that thread ends.
- An HTTP request pays 2 KiB more, and 160 bytes for each header.

## Test

`HttpHeadsTest.anIdleConnectionPaysForTheBufferThatItsLongUrlLeftBehind`,
`UmaDbCostTest.aSubscriptionPaysForTheUnknownFieldsThatItKeeps` and
`HeldMemoryTest.cancelledLookUpsPayForTheThreadsThatStillWait`. The charge for pipelined requests has no test of its
own.

## Cost

Fewer small HTTP requests fit into a share at once.

## Review

By reading, no way round the fix was found.
