# Another node's start removed the seal that proved a disk old

## How it showed

CI found it. `RejoinTest.aForgetfulNodeAndAStaleOneElectNobody` failed once: a node on an old disk had no seal, and the
status advised `vouch --all`, which would have lost a sale. Other tests were starting nodes at the time.

## Cause

Nodes of one user on one machine share a folder of seals. At each start, a node tidied it: it removed every seal whose data
folder did not exist. But a data folder does not exist while an old copy is put in its place, or while its volume is not
mounted. So the proof went just when it was needed. `a69ddc4f` does the same.

## Fix

Such a seal, or note of consent, is removed only once it has not been written for 30 days. Its loss then counts as a reboot.

## Test

`RejoinTest.aSealStillProvesItsDiskOldIfAnotherNodeStartedWhileTheFolderWasAway` forces the order, and
`SealerTest.anotherNodesStartRemovesItOnlyIfItsFolderIsGoneAndItIsAMonthOld` has the limit. Both fail without the fix.
`PreviousReleaseTest` now keeps its seals apart, so that the old release cannot do this to other tests.

## Cost

A page of memory for each deleted node, for 30 days or until a reboot. Each start reads those files.

## Review

A tester found on real processes that the seal survives, and that the vouch is then refused.
