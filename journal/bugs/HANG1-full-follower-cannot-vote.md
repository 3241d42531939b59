# HANG1. A follower with a full disk did not vote

## How it showed

An independent check of disks found it (`disk-full-follower-cannot-vote`). One follower's log filled its disk, the
leader's machine rebooted, and nothing committed although all three ran.

## Cause

A write that waited for room counted as one that hung, and no vote is asked of a hung disk. Three more obstacles lay
behind that. JRaft waits for every pending write before it answers a candidate. The voter judged candidates by entries
that it had only in memory, and which the rebooted leader may lack. And a vote of another length than the last was
written to a new file, which needs a free block.

## Fix

Such a disk is impaired, not stalled. The voter answers candidates itself, by its synced log (`Raft.voteBySyncedLog`).
That is safe because JRaft acknowledges no pending entry once the term has risen, and the log's end is read after that.
It does not stand. A vote that finds no room for a new file is written in place.

If even that fails, as on a file system that copies on write, the voter counts as stalled until its log grows, so that
the others name the vouch that ends the wait.

## Test

`SickDiskTest.aFollowerWhoseLogHasFilledItsDiskVotesAfterTheLeadersReboot`.
