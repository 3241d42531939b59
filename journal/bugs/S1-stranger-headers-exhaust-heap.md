# S1. A caller with no token killed a node with unfinished headers

## How it showed

Connections to the HTTP port each sent 10,800 headers of five bytes, and never ended the head. A node with 512 MiB of
heap exited within seconds.

## Cause

`HeadMeter` and `PreAuthLimiter` counted the bytes on the wire. The decoder keeps an entry, a name and a value for each
header, some 25 times as much. Trailers were kept in the same way.

## Fix

A request may have 128 headers and trailers together. They are counted while it is decoded, and one more gets 400 and a
closed connection. `HeadMeter` charges three times the head's bytes and 160 bytes for each header, once that is more
than the connection's own charge covers. HTTP/2 already counts 32 bytes for each header towards its limit of 16 KiB, and
decodes a head only when it is whole.

## Test

`HttpHeadsTest.aHeadOfManyHeadersIsTurnedAwayBeforeItEnds` and `soAreManyTrailers`.

## Cost

A request with more than 128 headers is Invalid.

## Review

With TLS and a `metrics` token, 2,500 connections that left a head or a TLS record unfinished did no harm to a node with
256 MiB of heap. Without TLS, [unfinished lines](unfinished-lines-exhaust-direct-memory.md) stopped it. `HeadMeterTest` is as
strict as before: its account and the expected charge grew by the same factor.
