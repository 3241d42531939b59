# H3. A leader that could not be called, or whose reads hung, kept leading

## How it showed

A firewall closed the leader's ports and let its own connections out. Or reads from its disk hung, and every sale had a
condition that needed one. Two healthy voters stood by, and nothing committed for as long as anyone waited.

## Cause

A leader gave way when appends waited at its sequencer or in its log. These never got that far. Its heartbeats travel on
its own connections and read no disk, so its followers saw nothing wrong either.

## Fix

**Calls.** Each follower probes its leader (`CallWatch`), and says in its answers to heartbeats when it has had no answer
for an election timeout. The leader hands over when it and the followers that can call it are no majority, and only to a
voter that calls a fit majority, is called by one, and exchanges large packets with it. So one sick follower unseats nobody,
and the lead does not go round.

A probe has 10 kB, because a leader that only small packets reach is as useless, and was missed in the same way. It takes
the lane for entries, which is idle in that direction. Failing forwards were not used: a client can make those fail, and
an idle cluster has none.

**Reads.** `PendingReads` notes each read of a segment or its offsets, of 256 KiB at most, and each look-up or step of an
iterator in RocksDB. What a query does between them is not timed. One that lasts as long as a stall is treated as a stall,
and the voter is unfit until it returns. It is timed by the core's clock, so a pause of the process does not count.
Reads by the scrubber, by copies, and ahead of a reader in order are not watched. No append waits for those.

## Test

The seeded simulation has four more ailments: `UNCALLABLE`, `GETS_NO_LARGE_PACKETS`, `READS_HANG` and `DISK_HUNG`.
`HealthyMajorityTest` gives each to the leader, to a follower, and with every other to two of five, and `RandomFaultsTest`
draws them in runs of their own. `SickLeaderScenariosTest` has the cases in which the leader must stay.

On JRaft: `FitnessToLeadTest.aLeaderThatNobodyCanCallGivesWay` and the test after it, and
`SickDiskTest.aLeaderWhoseLogCannotBeReadInTimeGivesWay`. For the index: `PendingIndexReadsTest` and
`UnfitLeaderTest.aLeaderGivesWayWhenAReadOfItsIndexHangs`. No test in the suite makes RocksDB itself hang. That was run by
hand on real processes, with `pread` held.

## Cost

Each follower sends about 33 kB a second at the default timeout. Each read of a file costs a reading of the clock and one
atomic operation, which was not measured. A single read that takes 0.9 s costs a change of leader.

The answer to a heartbeat has one more byte at its end, which `a69ddc4f` does not look at. A follower of that release never
complains, and a leader of it answers probes.

## Review

**Broken, and fixed.** A successor needed only small calls, where the leader was judged by large ones. So when no large
packet reached any voter, the lead went round: 19 elections in 20 s on real processes, and none on `a69ddc4f`. Two followers
that could send none also unseated a healthy leader. Now a follower whose probe is overdue has the other followers echo
10 kB (a new call, which `a69ddc4f` refuses), and offers itself only if a majority does. The same run then had no election.
`SickLeaderScenariosTest.norDoesItWhereNoLargePacketReachesAnyVoter` and the test after it fail without that.

**A changed workload, put back.** The four new ailments gave each seed of `RandomFaultsTest` other faults. Its tests draw
from the first thirteen again, and `norWithTheAilmentsThatWereAddedLater` and `norWithBoth` draw from all. Both pass.

**Held,** on three real processes under load. Neither a probe nor a timed read made a leader give way when the leader was
frozen for up to 0.5 s, one follower or all voters for up to 3 s, or both followers for 0.7 s. Nor when the network was
down for 0.15 to 3.5 s, or all shared one core with five busy loops. The voters went from `a69ddc4f` to this build and back
one at a time, each led in every mixture, and all 4,788 acknowledged appends kept their positions.

Random loss of packets was not tried, and still no test in the suite makes RocksDB itself hang.

The echo was reviewed in turn, and held. Of five real voters one was dead, and one ran `a69ddc4f`, so that a successor needed its refusal
of the call. The leader's port was shut in one run, and dropped large packets in another. Commits resumed after 1.0 s in both, with no
further election in 5 s. By reading, followers of `a69ddc4f` still never complain, so a sick leader stays if it makes a majority with them.
