# W7. A read replica served a history that was given up

## How it showed

Two of three machines were lost, and replaced by machines with other addresses. The loss was accepted. A read replica
that held a lost event stayed ready, and answered `atLeast: 2` with that event, though position 2 had gone to another.

## Cause

A replica stopped serving only when a majority of the addresses that it knew showed another history. Only one of them
still answered.

## Fix

A replica that meets another history now asks that voter where the history came from, with the call that voters use
among themselves. One whose history was begun from the replica's is enough. One with merely another history is not,
since its machine may now serve another cluster. The verdict stands when that voter goes away again. Only a parent that
hears from a leader of the replica's own history undoes it.

A restore records no parent, and a history records only its last one. So after a restore, or two accepted losses that
the replica saw nothing of, it still takes a majority of the known addresses.

## Test

`GivenUpHistoryTest`, with whole nodes. Its second case is the machine that serves another cluster.
