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

A restore records no parent, and a history records only its last one. But both keep the hash chain. So it is also enough
that one of the replica's own voters now has another history whose log begins with the same batch (`FirstBatch`).

## Test

`GivenUpHistoryTest`, with whole nodes. Two of its cases are a machine that serves another cluster.

## Cost

A new peer call, `FIRST_BATCH`. An earlier release refuses it, and then counts only towards the majority.

## Review

The first fix left restores out: with one known address of three restored from a backup, the replica stayed ready with
the lost sale. `itStopsServingIfThatHistoryWasRestoredFromItsOwn` failed until `FirstBatch` was added. A replica that
can reach no voter of the new history still cannot know.

A shared first batch did not say which history was the later. So a voter's disk from before the restore stopped a healthy
replica that had no parent, and the status advised emptying it. Now the voter must also have a leader, or a later last
event. `itGoesOnIfAVoterReturnsWithTheHistoryThatItsOwnWasRestoredFrom` failed until then, and
`itStopsServingThoughTheRestoredVoterHasNoLeader` guards the other side. Until the restored cluster's first event the
order cannot be seen: an old disk can then still stop a replica until a leader is heard, and a restored voter with no
leader does not.

A further review found no other way round the order of two histories, by reading. The script still passes.
