# H5. Setting 25,000 rules stopped fresh reads, and commits after a failover

## How it showed

An admin set 25,000 of the 100,000 rules that a cluster may have. Each was acknowledged, but every node's index fell
minutes behind. Fresh reads waited for it, and so did the next leader.

## Cause

For each batch that changed a rule, the index encoded and hashed every rule twice, to learn what the change added to its
digest.

## Fix

The digest is a sum. So a change takes away the hash of the rule that it replaces, and adds that of the new one
(`ControlChanges`). The digest's value is as before.

## Test

`ManyRulesTest.aChangeCostsNoMoreForThereBeingMany`, which measures work in bytes allocated, and checks the digest.

## Review

By reading only: adding, replacing and removing a rule, even within one batch, give the sum that `LogDigest` gives.
