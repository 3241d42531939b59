# A node whose log named it alone raised its term while it waited

## How it showed

A founder that was being refilled, and had no leader, gained a term every 2.4 seconds. It went from 3 to 40 in one run of
the fault check. No vote was stored or sent, but such a term deposes the leader that it next meets.

## Cause

JRaft's own pre-votes are made to lose by refusing their messages. A sole voter sends none, so it won, raised its term,
and was only then forbidden to stand.

## Fix

The ballot of JRaft's pre-vote is never granted. Every election but the one that JRaft tries at a sole voter's start now
begins with ours.

## Test

`OutgrownDiskTest.itsTermDoesNotRiseWhileItWaits`.

## Cost

One more private field of JRaft is relied on. Its version is pinned, and a change fails every test.

## Review

Nothing was found, by reading. The field is final but not static, and is set before the node starts, so no compiled code has seen
its first value. Sole voters were elected on real processes, after a stop and after a reboot.
