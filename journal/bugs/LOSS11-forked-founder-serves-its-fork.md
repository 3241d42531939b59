# LOSS11. A founder that had forked went on serving its fork

Found by an independent check of upgrades, with `vote-forked-founder-never-heals`, which had passed before `9f59cbdb`.

## How it showed

A snapshot from when n1 voted alone was adopted by mistake, and took appends. n1 then followed the real leader, and still
served its own events to fresh reads.

## Cause

`9f59cbdb` made such a disk wait for an adoption, and deleted the watch for later voters with the rest of the old rule.
But a log of one voter is its own majority, so the comparison of hash chains always backed it.

## Fix

`OutgrownDisk` restores that watch, for logs of two voters as well. A peer of the same history that names a voter of whom
the log has never heard proves it outgrown. The node gives up its standing, is marked as having lost data, and has its log
judged by the later voters. Trust that comes of hearing of a barrier lets no node lead alone.

## Test

The three deleted tests of `OutgrownDiskTest` are back, with an adoption in front.

## Cost

None for clusters of three voters or more.
