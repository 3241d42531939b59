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

## Review

By reading, no way was found to make a healthy sole voter mark itself: a heartbeat names a commit only of its own term,
a removed leader's commits are all in the last voter's log, and a newcomer's address is stored before it is named. The
model lost nothing in 40,000 walks each of 2, 3, 2, 3 and of 3, 2, 3 voters.

The guarantees had dropped their limit for all smaller memberships, which claimed too much. A disk from when two voted
could still elect a leader with the removed voter, if the cluster passed through one voter. See
[below](#the-voter-that-was-left-behind).

`NodeImpl`'s errors were listed from its bytecode. Most end in a failed start or a stop of the node, which Kestrel
reports, though now without JRaft's cause. One was hidden and is the proof of a fork: two leaders in one term.
`TermLeaders` now reports that.

A node whose log named it alone [gained a term every few seconds](waiting-founder-raises-its-term.md) while it waited.

Changed tests. `ChainVerdictTest` expects `DISPUTED` where one agreed replica used to condemn a log: the old answer was
this bug. `RejoinRulesTest` keeps its assertions and gains one.

## The voter that was left behind

**How it showed.** Two voters shrank to one and grew to three. The one that had stayed went back to a disk from when
there were two, and elected the removed one, which had never been emptied.

**Cause.** Among one or two voters no vote is discounted. That is sound while the other holds every commit, and the
removed one does not.

**Fix.** The removed voter must have stored the change that removes it, so any such election is held under that change.
There, the vote of the node that stays counts only if it is trusted (rule 11, `Quorum.elects`). That needs no command line
and no contact with the others. The same holds for a newcomer whose addition to a sole voter was given up, which lost a
sale in the simulation too.

**Test.** `LostSaleScenariosTest.aDiskFromWhenTwoVoted…` and the two after it, and the model's script
`removed-voter-elects`.

**Cost.** If that node reboots within the change, which takes two commits, the cluster may wait for `member vouch --all`,
and says so. A process that restarts with its seal does not wait. A candidate of `a69ddc4f` does not know the rule.

**Review.** Rule 11 held, by reading only: against either node as the candidate, a path through two voters in place of one, a
seal on a machine that was left, an emptied voter that had been removed, and a leader that froze within the change. The former
expected failure plays the same steps, on every seed, and must then heal. What stays open had no expected failure, and has one:
`OutgrownDiskTest.norDoesItSell…`.
