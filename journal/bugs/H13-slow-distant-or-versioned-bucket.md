# H13. A slow, distant or versioned bucket never restored, repaired or took uploads

## How it showed

Over a link of 1 MiB/s a restore made no progress. With half a second for each call, a repair was always given up. A
bucket whose listing gave an empty page stopped the archive and its check.

## Cause

- Each download had a time limit for its size, but sixteen shared the link.
- A repair counted only entries as progress, and makes eight calls before its first.
- An empty page with a continuation token was taken for a listing that was cut short. A bucket with versions gives such
  pages over deleted objects, and every upload deletes a mark of the end.

## Fix

A call to a bucket fails only when no bytes have moved for ten seconds. A repair counts every answer, and every part of
one, as progress. A listing follows the token, and a running voter lists the marks only from the last one that it knows.

## Test

`S3StoreTest`, and `ArchiveCatchUpTest.aDistantArchiveRepairsToo`. Empty pages were shown only with a stand-in bucket.

## Review

By reading, nothing was found against the fix.
