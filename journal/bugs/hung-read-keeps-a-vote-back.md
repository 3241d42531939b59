# A hung read keeps a former leader's vote back, and no status says so

## How it showed

A developer who followed [a lead about the chain probe](L9-forked-voter-acknowledges.md#review) hung that read on the leader of three,
while a follower rebooted. The leader gave up. The third voter then stood again and again, 26 terms in a minute, and all three said
"an election is due. No action is needed."

## Cause

The wait itself is [a known one](../../docs/guarantees.md#where-the-cluster-waits): a rebooted voter and one other are too few. The
status is wrong. By reading, the read holds a replicator's lock, and stepping down waits for that under the node's lock, which a vote
needs too. But a hung read makes a voter only unfit to lead, and not stalled, so the others count on its vote. JRaft reads a laggard's
entries under the same lock, and one run hung alike in a read that was not the probe's.

## Fix

At first only the status changed. If the votes suffice, `ClusterWait` counts them again without each voter that reports itself unfit to lead.
It names those that the election cannot do without, and points to their `unfitToLead`.

Now `ReplicatorReads` runs whatever may need the disk on another thread. The replicator waits for it, but gives up once the node's lock
has been held for 50 ms. Its request then fails as for damage. Entries in memory take no other thread, and those on the disk one for each request.

Other ways were weighed by argument. With a plain time limit, a slow disk might never feed a laggard. Stopping replicators in the background
would let one outlive its term. To call every voter with a hung read stalled would take away the votes of those whose read
holds no lock.

## Test

`SickDiskTest.ifTheLaggardHasRebootedTheOthersGoOnOrSayWhomTheyAwait` fails without the fix. It also shows that all go on once the read returns.
`ifTheLaggardHasRebootedTheOthersElectALeader` and `alsoIfTheLeaderHangsInReadingThatLaggardsEntries` fail unless a read is given up.
Our first two versions of the second passed without that: the others elect a leader there anyway, and the term is stored before replicators are stopped.

## Cost

A voter's status does not tell its peers why it is unfit. So they also name one that is merely starting, for as long as the election
takes. Two hung voters of five, either of which would do, are not named.
