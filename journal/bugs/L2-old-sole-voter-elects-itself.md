# A disk from when its node voted alone elected itself

Part of [one design](../who-may-vote.md).

## How it showed

A cluster grew from one voter to three. The first came back on a snapshot from before, led alone, and sold a position
again. The two healthy voters then set their correct logs aside, one after the other. If they did not, it served its
fork for good.

## Cause

A sole voter asks nobody. Its chain was "agreed" by its own majority of one, and one agreed replica could condemn any
that was starting. It compared its chain only with the voters that its own log named.

## Fix

Only a majority condemns a log, and a node whose log is disputed does not stand. A node whose log names it alone
(`SoleVoter`) listens for a second, and waits for the others on its command line. It asks every voter that calls it for
its status. If one names a voter that its log never heard of, or a known leader names a commit that it lacks, its disk
is proved old. It then does not stand. If it was trusted, it marks itself as having lost data and starts again. The
voters that the others name judge its log.

While it is trusted alone it takes no other leader's entries, which could fit its fork by index and term and so hide it.

A node that has rebooted, is cut off and has no other voter on its command line still commits alone until it meets the
others. Nothing tells it from a cluster of one.

## Test

`OutgrownDiskTest`, `SoleVoterTest`, `ChainVerdictTest`,
`HistoryTest.aVoterWhoseLogIsDisputedDoesNotStandEvenWhenItIsToldTo`, and two scenarios of `LostSaleScenariosTest`.

## Cost

A sole voter starts a second later. One that was left alone by removals waits after a reboot if its `--voters` still
names the others. A log that differs is no longer replaced while a majority cannot be asked. JRaft's `NodeImpl` no
longer logs, since it reports each refused election as an error of the disk.
