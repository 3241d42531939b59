# H2. One hung disk and one ordinary restart stopped commits for good

## How it showed

Of three voters, one follower's disk hung while its process went on answering heartbeats. The other follower restarted,
with its seal. Nothing committed again. The leader's status named no wait, and the restarted voter's said that no action
was needed.

## Cause

A process that begins during a term is not on that term's roster. It counts for nothing until its barrier commits, and
here that took the hung disk. Beside a dead voter the leader loses its quorum of heartbeats and resigns, and the next
election freezes a new roster. The hung voter's heartbeats kept the leader in office, so that election never came. A
full disk did the same.

The status looked only for missing copies, and a majority did hold the entry.

## Fix

`StaleRosterDetector` has the leader resign when, for one election timeout, a majority has stored the next entry, the
voters that help are no quorum under this roster, and they would be one under a new roster. No rule of `rejoin` changes.

The option that lost was to count a stalled voter as out of touch. It waits for the two seconds after which a disk is
called stalled, covers only that cause, and unseats a leader that can still answer reads when no election can be won.

`ClusterWait.forCommit` now says which voters commits wait for when those that can write are no quorum, as after a
reboot, and names `member vouch` if that would end the wait.

## Test

`HungDiskScenariosTest`, in the seeded simulation, hangs the largest minority of disks among three and five voters while
the others restart at random, and allows no pause of over two seconds. It also has the cases in which the leader must
stay. `SickDiskTest.aVoterThatRestartsBesideASickDiskCounts` and `afterARebootBesideASickDiskTheVotersSayWhatEndsTheWait`
run on JRaft, with a hung disk and with a full one.

## Cost

One election, if the only other follower takes over an election timeout to store a restarted voter's barrier.

## Review

`aRestartBesideASickDiskCostsOneElection` took 1.84 s instead of under one on seeds 21 and 29, and had been given a wait
of 1.3 s between the kill and the start. The fault was the simulation's: it let a call to a killed process time out,
where `OutboundConnection` fails it when the socket closes. But the wait also dropped the immediate restart from the
test. That case is back, with its limit and 30 seeds, on a network that fails such calls, and passes. The slow restart
is a test of its own.

By reading: no rule of who counts has changed, and the leader resigns only when a majority holds the entry and a new
roster would commit it.
