# A segment could hold any amount of plain data

## How it showed

In a review. A start decompresses and hashes all of the last segment, as do a repair and a copy of any other. A megabyte of zeros takes about 300 bytes, so by arithmetic one segment of 128 MiB could
stand for 400 GB, and a writer could make every later start take minutes.

## Cause

A segment ended by its stored size and by its number of events, and not by its size before compression.

## Fix

The writer also ends a segment at eight times its size in plain bytes, or at 64 MiB if that is more. On-sale events shrink by four, so their segments are as before.
The archive and backups still cut their own segments by stored bytes.

## Test

`SegmentLogTest.aSegmentEndsByItsPlainSizeTooAlsoAcrossRestarts`, which failed before the fix.
