# L14. A failed write or sync did not stop the node

## How it showed

With one write or sync failing with EIO, a follower ran on: after a sync of a new file of the index or of its manifest,
a write of a compressed segment, and a sync of a copied segment. The copy then resumed from pages that may never have
reached the disk, since Linux marks them clean and the next sync succeeds without them.

## Cause

The flusher, the copy of files, compression and the scrubber do work that can be tried again, so each caught every I/O
error. Some made an exception for a sync that had gone through `Disk.syncOnce`. Nothing told a failed write from a
failed read or a peer that had gone away. Closing the log also only logged a failure, although a node goes on after that
when it replaces its runtime.

## Fix

The failure is marked where it happens. The changing operations of `Disk` throw `WriteFailedException`, except for a
full disk, too many open files, or a name that is missing, taken or forbidden. `RocksErrors` does the same for RocksDB.
Whoever would try again first asks `Disk.hasFailed`.

- The flusher writes nothing more, and the node stops. While idle it also looks for a failed compaction. A failed write
  while the index is opened no longer passes for damage, and one in a checkpoint for a peer or the archive counts too.
- A copy deletes its folder, and the node stops, even if another failure had ended the attempt first.
- Compression, the scrubber with its bookmark, `archive-seen` and the closing of the log stop the node. So does a loop
  that fails while it is being closed, and a reader's failure to write an offset index again.

Two failures are still only logged, since nothing rests on them: writing the process id into `lock`, and deleting the
hard links of an uploaded checkpoint.

## Test

`FailedWriteTest` in `server/node` has a case each for the index, compression, `identity`, `archive-seen`, closing and a
copied segment. `FailedSyncTest` in `server/index` has RocksDB's messages. `SickDiskTest` has the offset index. No test
in the suite makes RocksDB's own compaction fail.

## Cost

Availability: a node now stops for one failed write that it used to outlive, as the guide has always said.

## Review

By reading: no thread that syncs is ever interrupted, so an interrupt cannot pass for a failed sync, and RocksDB's full
disk is never fatal. A name that is taken was fatal in RocksDB, though not in `Disk`. Now it passes in both
(`FailedSyncTest`). That was shown with the message alone.
