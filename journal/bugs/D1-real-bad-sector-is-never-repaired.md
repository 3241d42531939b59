# D1. A real bad sector was never repaired, or passed for a dying disk

## How it showed

Under a real ext4, a bad sector in an old segment was never repaired. One in the last segment kept the node from
starting, with the message that more than 64 sectors were bad.

## Cause

A direct read gets ENODATA for a medium error, and only EIO was known. A read through the page cache fails for a whole
folio, so one bad sector looked like hundreds, and `BadSectors.clear` could have zeroed good ones.

## Fix

ENODATA, EILSEQ, EBADMSG and EUCLEAN count as a bad sector too. When a read through the cache fails, the same range is
read directly before any sector is condemned or cleared.

## Test

`BadSectorsTest`. The suite has no real failing device, so a disk in memory stands in for the failed folio.

## Review

By reading only; nothing was found.
