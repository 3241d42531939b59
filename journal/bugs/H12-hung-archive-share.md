# H12. A hung archive share hung a node's reads

## How it showed

A read replica with two cores caught up while its archive's share did not answer. It became ready, and answered no read.

## Cause

It called the archive on virtual threads. One that waits for a file keeps its carrier, and the replica had only two.

## Fix

`ArchiveThreads` runs those calls, the prefetching and repairs on platform threads, of which at most 128 can be lost to
a share. Downloads and listings of a bucket run on platform threads too, so they no longer load classes on many virtual
threads at once, which can hang the JDK. An upload still uses one virtual thread. The node's other virtual threads
[are freed](H12-virtual-threads-that-load-classes-can-hang-a-node.md) if they meet that hang.

## Test

`ArchiveSourceTest` and `PrefetcherTest`.

## Review

By reading, nothing was found against the fix.
