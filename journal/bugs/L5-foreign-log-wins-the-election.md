# Another cluster's `log/` won the election

Part of [one design](../who-may-vote.md).

## How it showed

One voter was given another cluster's log volume. That log was the longest, won the next election, and overwrote a sale
on both healthy voters, or wedged the cluster.

## Cause

Nothing in `log/` said whose it was. The checkpoint did not fit and was set aside, and with nothing known to be
committed, another term was no difference to the chain's check.

## Fix

`log/owner` names the cluster, node and history. A mismatch is refused before anything is written. The file is written
when a history is taken up or entered, and at the first start on an earlier release's folder. A log with no owner is
refused if its terms contradict the checkpoint, and set aside if there is no identity around it.

## Test

`LogOwnerTest`. `LostSaleScenariosTest.aForeignLogIsKeptOutSinceNoMarkKeepsItFromWinning` shows only that a mark of lost
data would not do, since the simulation has no files.

## Cost

A new file, which `a69ddc4f` ignores. If a node goes back to that release and a loss is accepted there, the file is out
of date at the next upgrade, and must be deleted.

## Review

A log with no owner was still taken for the folder's own if its terms fitted. A checkpoint of this release names
barriers by their random boot ids, so such a log must now hold one of them (`UnclaimedLog`).
`LogOwnerTest.orIfItsTermsFitButItLacksTheBarriersThatTheCheckpointNames` failed before. The first start after an
earlier release has no such checkpoint, and has [other checks](#the-first-start-after-an-earlier-release). The cost: a node's own log is
refused if it has lost both its owner file and all those barriers.

## The first start after an earlier release

**How it showed.** A foreign log whose terms fitted a checkpoint of `a69ddc4f` was claimed at once. A sole voter served
it. Among several, it could stand before the first comparison of chains had been answered.

**Fix.** A log with entries and no owner is claimed only when its process is confirmed. Until a majority has the same
chain at its checkpoint, or as far as their logs go, it counts as disputed and does not stand. A sole voter refuses such a
log if its index ends on a batch that the log lacks (`OwnerlessLog`). Where neither knows of an event,
[nothing can tell](../who-may-vote.md#what-no-rule-can-fix).

**Test.** `OwnerlessLogTest`, on whole nodes. It replaces the expected failure in `LogOwnerTest`, whose node has neither
an index nor peers, and keeps its log of empty entries as one case.

**Cost.** After the upgrade, a node stands one round of questions later, once. A sole voter with a foreign index beside
its own ownerless log is refused too, and the message says to move the index.

**Review.** No false alarm was found in six upgrades from the real `a69ddc4f`, and each served: a sole voter that was stopped, and
one that was killed and rebooted; two of three, one far behind; three with no checkpoint; three rebooted, one emptied; and one of
two. `OwnerlessLogTest` was not as strict as the test that it replaced, whose folder had no index. That case is still open, and is an
expected failure again: `alsoIfItsIndexHasNoFiles`. By reading, several voters could do better than they do where a checkpoint
covers no event, by comparing their barriers, which the chain does not cover. That is built now.

## Where the chain cannot tell

**How it showed.** That reviewer found it by reading. In a test on three whole nodes, whose checkpoints covered no event, the foreign log
then won the election, and all three served its one event in place of two sales. Where both clusters had the same events up to the
checkpoint, as after a restore from one backup, the voters never became ready.

**Cause.** The log was backed by its chain at the checkpoint, and before its first event every cluster has the same chain.

**Fix.** Barriers name random boot ids, so an ownerless log must also pass `BarrierComparison` before it stands.

| The checkpoint covers | The log stands if |
|---|---|
| No batch | A majority holds its first barrier. Or every voter has answered, and those that lack it have nothing to lose: no entry but the membership, or no commit where neither log has an event. |
| A batch, and a barrier after it | A majority holds that barrier, or a majority has answered and none has another of its index and term. |

If a majority has another entry of that index and term, the log is set aside and fetched again. No message is new, so voters on
`a69ddc4f` answer too.

**Test.** `OwnerlessLogTest.norIfOnlyItsBarriersDiffer`, in three cases, and `norIfItsTermsDiffer…` failed before. The two after them start
voters on their own logs. By hand, with real processes: a log from a second cluster of `a69ddc4f` was set aside beside two voters that
still ran that release, and the sale was kept. Two of three voters with no event served after the upgrade.

**Cost.** One more round of questions at that first start. A foreign log with other terms, where no checkpoint shows it, is not set aside:
it does not stand, and its node says to move it. Until then, voters that have rebooted may wait for its vote. And if a voter that never
stored the first barrier is the only other one left, a log whose checkpoint covers no event waits for the third, or for an accepted loss.

**Open:** the sole voter, which has nobody to ask.
