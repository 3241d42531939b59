# A candidate that was behind deposed the leader, and was then waited for

## How it showed

On a busy machine, a test that founds a cluster with an election timeout of 20 minutes hung once. One voter was a candidate
in term 2 with one entry. The other two were followers in term 2 with four entries, and knew no leader. Nothing was lost.

## Cause

A pre-vote goes by statuses that may be out of date. And a voter's Raft takes votes and entries a moment before its core starts,
which then knows of no leader. So while a cluster is founded, a voter can stand for term 2 although term 1 has a leader. Its request for votes ends
that term, and is refused because its log is behind. But each voter that was asked waited half a timeout or more for the outcome
of an election that nobody could win. At the default timeout that is a needless pause of 300 ms. `a69ddc4f` has it too.

## Fix

A voter whose log is later than the candidate's, and that has not voted in that term, looks for a leader at once (`ElectionTimer.onCandidateBehind`).
This changes when an election is held, never who wins it. Other refusals still wait, so two voters cannot cut each other's waits
short by turns: only one of two logs is the later.

## Test

`FailoverTest.aLeaderThatALaggardDeposesIsReplacedWithoutWaitingForATimer` has a follower that lacks entries stand. Without the
fix, and on `a69ddc4f`, it ends in the state above.

Left alone, 471 foundings did not hang. With the core's start delayed by up to 300 ms, and statuses polled a quarter as often until
then, 4 of 182 hung before the fix and none of 469 after it.
