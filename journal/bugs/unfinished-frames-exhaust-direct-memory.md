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

## Review

Two more ways round the charge were found, on a node with 256 MiB of heap.

- Without TLS, 200 connections sent pings one at a time and read nothing. Each pong of 17 bytes waited in a buffer of 1 KiB, so
  all direct memory went, and appends failed. A buffer that must wait is now cut to its contents; the attack holds 18 MiB.
- With TLS and a `metrics` token, each connection opened thousands of calls and then ended them all in one read. Their
  statuses took 770 KiB where 192 KiB was charged, though the node went on serving. The excess is now charged, which
  bounds it. The worst such run still held 129 MiB, since with TLS the buffers seem to take about twice what is counted.

`Http2WriterTest` has a case for each. HTTP/1.1 had [a sibling](unfinished-lines-exhaust-direct-memory.md).
