# Unfinished HTTP lines stopped a node

## How it showed

While the fix for S1 was being attacked, 2,000 connections without TLS each sent a chunked body whose reads ended inside the
line that gives a chunk's size. A node with 256 MiB of heap ran out of direct memory, and stopped when its scrubber next
needed some. With TLS the same attack held about 10 KiB a connection, and did no harm.

## Cause

The decoder keeps the whole buffer of a read for one byte of an unfinished line, and doubles it for the next read.
`HeadMeter` charged for the line, and nothing for that buffer of 128 KiB.

## Fix

`RequestDecoder` charges the buffer's real size after each read, to the account for unfinished frames. Netty's
`HttpServerCodec` hides its decoder, so what else it did is now done by `ResponseEncoder` (no body for HEAD) and by
`HttpConnection` (at most 128 pipelined requests). The attack now holds 45 MiB.

## Test

`UnfinishedLineTest`. Two new cases of `HttpHeadsTest` keep what the codec did.

## Cost

A token whose connections hold a sixth of the heap in such buffers loses some of them.

## Review

Eighteen exchanges on raw sockets were held against `a69ddc4f`: HEAD among pipelined requests, 100-continue, two
lengths, bad chunks and headers, CONNECT, a byte at a time, and pipelines around the limit. Statuses, framing and closes
were the same in all but one. Of 400 pipelined appends, `a69ddc4f` committed one more than it answered before it reset
the connection. This build answered all that it committed, and announced its close.
