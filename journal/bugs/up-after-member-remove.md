# `kestrel up` killed a cluster from which a voter had been removed

## How it showed

A tester of the operator's tools ran `up`, `member remove n3`, `down` and `up`. The cluster served, but the command waited
for five minutes, failed, and killed it.

## Cause

`up` starts every node in its folder, and waited for each to be ready. A removed voter never is.

## Fix

It does not wait for a node that a ready voter does not count as a voter, and says which that is. The node still runs, so
that it can be added again.

## Test

`UpAndDownTest.aClusterThatHasLostAMemberIsResumed` fails without the fix.

## Cost

None.

## Review

A second tester showed that the first fix asked only a leader in the folder, and so still waited if one that was added from outside led.
`aRemovedVoterIsKnownThoughTheLeaderIsNotInTheFolder` fails on that.
