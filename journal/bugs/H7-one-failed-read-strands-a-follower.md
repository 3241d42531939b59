# H7. One failed read on the leader stranded a follower

## How it showed

For a few seconds the leader could not open one old segment ("Too many open files"). A follower that needed it never
caught up.

## Cause

`DamagePolicy` kept only damage from JRaft. Any other failure of a read was thrown into its replicator, which then never
sent again. The applier had the same gap.

## Fix

A read that fails is treated like one that meets damage: replication gets nothing and tries again, and applying waits. A
leader whose reads keep failing counts as impaired. A failed write or a dying disk is still thrown.

## Test

`DamagePolicyTest`.

## Review

By reading only; nothing was found. A failure that lasts makes applying wait for as long.
