# One call's long header ended every call on its connection

## How it showed

A call with a cookie of 17 kB ended a subscription on the same connection. A proxy carries many users' calls on one.

## Cause

Every error of HTTP/2 was taken for the connection's. Malformed headers did the same.

## Fix

`HeadersDecoder` turns what Netty classes as a stream's error into Invalid for that call. A block must still be decoded,
since later ones refer to it, so up to 1 MiB is gathered, and charged while it is held. Beyond that the connection ends
as before.

## Test

`Http2Test.aCallWithLongOrMalformedHeadersFailsAlone`.

## Cost

None on the path of an append.
