# A view's buffer counted only the data of its events

## How it showed

A tester of the clients saw it by reading. The test below then showed, on a real node, that 16 MiB of metadata stayed in a
buffer of 8 MiB. With the largest metadata, that buffer could hold 2 GiB of the application's heap.

## Cause

`SharedFeeds` counted 256 bytes and the data for each event, and nothing for its type, tags and metadata.

## Fix

It counts those too, at two bytes a letter.

## Test

`SharedFeedsTest` fails without the fix.

## Cost

The buffer holds fewer events that have many tags, so a slow partition opens a subscription of its own sooner. That was not timed.
