# Picks hold memory that nobody is charged for

## How it showed

An independent check of picks sent a node with 96 MiB of heap one pick at a time, from pools that were sold out. Each had 700 further `perPicked` events with
long types of their own. Each was Declined, and the node ran out of memory at the twelfth pool. Any token that may append such types could do that to a leader.

`ChargedMemoryTest`, once it had picks, also found that a waiting pick which names 100 pools holds twice its charge.

## Cause

A pool keeps up to eight views, each under the map of types of the pick that it was made for. That map outlived its request, and the pool's grant did not cover it.
And `RequestSize` counted only what a `FlatGroup` lays out, while a pick's pools and types are decoded into strings beside that.

## Fix

A view is kept under only those types that a rule on the pool's tags counts. No others can change what is free. `RequestSize` counts a pick's names.

## Tests

`PoolStateTest`, and the picks in `ChargedMemoryTest`.
