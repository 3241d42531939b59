# Unfinished HTTP/2 frames exhausted the memory outside the heap

## How it showed

While the fixes for S1 and S13 were being attacked, 2,300 gRPC connections with a token each left some pongs unread, and
a block of headers and a frame unfinished. A node with 256 MiB of heap ran out of direct memory, and then answered
nobody.

## Cause

A connection was charged 16 KiB. It could hold a block of headers, the buffer of an unfinished frame, and 64 KiB for its
socket before it counted as unwritable: over 100 KiB, all outside the heap.

## Fix

`Http2Connection` adds those three up after each read and each flush, and charges them to an account of their own, by
token. A connection that finds no room is closed. The account is apart from that of requests, so that an overload closes
no connection that merely has a frame under way.

## Test

`Http2Test.connectionsThatNeverFinishAFrameOrABlockOfHeadersAreClosedOnceTheyHoldTooMuch`.

## Cost

A token whose connections hold a sixth of the heap in such buffers loses some of them.
