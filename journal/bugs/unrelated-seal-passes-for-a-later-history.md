# After an upgrade, an unrelated cluster's seal passed for a later history's

## How it showed

An independent check of [the fix of LOSS2](LOSS2-a-start-erases-the-seal.md) found it
(`upgrade-takes-an-unrelated-seal-for-a-later-history`). A sole voter on its own disk did not serve, because another
cluster had once run at its path.

## Cause

A seal of `d09e3105` names no ancestors, and every such seal at the same path was taken to descend from the disk's
history.

## Fix

It is taken so only if the disk can be a snapshot of the sealed one. The seal must know of a later entry or vote than
the disk, and its folder must not have been made after this disk's log. Terms alone would not do, since an unrelated
cluster may have had more elections.

## Test

`SealerTest.aSealWithoutAncestorsProvesThisDiskOldOnlyIfItKnowsOfMore` and `norIfItsFolderWasMadeAfterThisOne`.

## What is left

A folder that is copied back, over an unrelated cluster with a longer log, just at the upgrade, still waits. Every byte
is then as after a rollback across a vouch.
