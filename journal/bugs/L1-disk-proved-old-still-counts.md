# A disk that its seal proved old still counted

Part of [one design](../who-may-vote.md).

## How it showed

Every voter's volume went back to a snapshot while the machines ran on. Each logged that its disk was old, and then they
elected a leader and gave an acknowledged position to another sale. With one old disk of three, a second restart made
the status advise `vouch --all`, which lost a sale.

## Cause

The seal was removed, and what it had proved was kept only in that process's memory, where it barred vouching and
nothing else.

## Fix

The seal now also names the last entry that was applied. Before a seal that proves its disk old is removed, the vote
file gets its term, that committed entry as a floor, and its last stored entry. The floor keeps the node from voting for
a log that lacks it, and no voter that hears of it stands with such a log. The stored entry bars vouching until the log
has reached it. The status says that no safe command ends the wait. Healing removes the seal before it sets entries
aside.

## Test

`ProvenOldDiskTest`, `SealerTest.whatItProvesForgottenIsStoredBeforeItGoes`, and
`LostSaleScenariosTest.oneSealStopsAClusterWhoseDisksAllWentBack`.

## Cost

One more write to memory for each applied entry; not measured. The seal has format 2. Format 1 is still read, and
`a69ddc4f` takes format 2 for no seal, so going back counts as a reboot. The vote file may have one more field at its
end, which `a69ddc4f` ignores.

## Review

Three holes were found, shown in the simulation, and closed. Each scenario is in `LostSaleScenariosTest`, and failed
before.

- **A sale that the old disks had stored, but not heard to be committed, was still lost.** So was any sale, if the seals
  were those of `a69ddc4f`, which name no commit. A status now ends with the forgotten entry, where `a69ddc4f` does not
  look. A node stands only if every majority has a voter that backs it, and is neither empty nor has forgotten more than
  its log holds. Within the tolerance, a quorum always has that. A sole voter is held to the same. The old disk also
  gets back that entry's term. The model loses an entry without the rule, and none with it. `ProvenOldDiskTest` has it
  on JRaft.

- **A leader's seal could name a commit that its own disk never got, and was ignored since the disk matched.** That
  commit is now a floor too.

- **The fix brought a new outage.** A node that had committed on a fork and was then emptied took the fork's last commit
  as its floor. Both healthy voters heard of it, and never stood again. A majority of confirmed processes is now not
  held back by a floor. Nor, since [later](#a-witness-that-was-away), is one of sealed processes.

By reading: a truncation lowers the seal before it cuts the log, and a floor that a plain majority held is in the log of
any candidate that could win within the tolerance. So the remembered floor stops no such cluster.

Changed tests. `REJOIN_RULES_OFF` also guts `raiseFloor`, which is one of those rules, and must still be caught by the
same promise. `ArchiveTest` now loses the seal with its rollback, so that the archive alone must find the loss, as
before. Both are as strict.

## A witness that was away

**How it showed.** Two old disks were vouched for while the third voter, whose seal proved the loss, was away. It came
back, followed their leader, and served.

**Cause.** A floor only refuses votes, and any later term passes it. It cannot be checked against the leader's log
either: not every floor was committed, and the old disks use the same terms again.

**Fix.** The seal also names the last commit by its contents (`Witness`), and that goes into the vote file with the rest
of the proof. A process is confirmed only if its log then holds that entry. If not, it counts as having lost data, serves
nothing, does not lead, and its status names the ways on. Each later start finds the same. A node whose log is empty takes
no witness from its seal, since emptying is how an operator gives up a fork. The floor of such a node no longer stops a
majority whose seals match. The positions are used again all the same, and one wait remains:
[no rule can fix those](../who-may-vote.md#what-no-rule-can-fix). The model already holds without any floor that is
merely heard of, and a witness only withholds steps, so neither needed a change to it.

**Test.** `ProvenOldDiskTest.aWitnessThatWasAway…` and `butOneThatWasEmptiedHeals…`, and
`LostSaleScenariosTest.norOneWhoseProcessesHaveRestartedWithTheirSeals`.

**Cost.** The seal has format 3, and formats 1 and 2 are still read, with no witness. The vote file may have one more
field at its end, which `a69ddc4f` ignores. Such a node stays out until an operator empties it, also if the lost entry
held no event.

## Review of the witness

**The fix brought the loss back in one case.** A sealed majority overrode every floor that it heard of. But a seal knows nothing
of a run on another machine. Two replaced machines returned with their seals, and elected a leader beside a running voter whose
seal proved the lost commit. Now only an emptied node's floor is overridden so (`PreVote.provedFloor`).
`ProvenOldDiskTest.itsProofAlsoStopsAMajority…` failed before. The cost, by reading: an emptied fork that has healed and then
reboots stops sealed voters again, while the cluster's log still ends before its floor.

No false alarm was found. On real processes a sound witness healed, and started again with its witnessed entry damaged.

Changed tests. `SealerTest` compares the same values. The former expected failure plays the same case, and asserts more. The
positions that are used again had been left with no expected failure, and have one: `noSaleIsLostIfOldDisks…`. Two planted bugs
also switch off the witness, which is one more defence against them. They must be caught by the same promise, so they are as strict.
