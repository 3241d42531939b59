# H4. Removing a voter beside a sick one stopped commits

## How it showed

The disk of one voter of three hung. An operator removed the healthy follower. The change could neither commit nor be
taken back, so nothing committed again.

## Cause

A removal was refused only if the remaining voters did not answer heartbeats as a quorum. A voter whose disk hangs or
is full answers them.

## Fix

`MembershipChange` now also commits a barrier first, and goes on only once a quorum of the remaining voters have it on
disk. It refuses after four election timeouts. Asking for their health would not do: an idle disk that hangs calls itself
fit, and a voter that only rebuilds its index calls itself unfit.

A disk that fails between that barrier and the change still stops commits, as it would just after the change.

## Test

`HungDiskScenariosTest.besideASickDiskOnlyThatVoterCanBeRemoved`, with and without load.

## Cost

A removal takes one more commit, and is refused while a voter that it needs is far behind.

## Review

By reading only: the barrier's result is ignored once the change has ended, a dead voter can still be removed, and a
leader that is asked to remove itself hands over to one that makes the same check. Nothing was found.
