# A disk in its restored state never rejoined

## How it showed

A cluster was founded on a restored backup. One voter's volume was then made again from the image that it had begun
with, and waited for an operator for good.

## Cause

A restored log with no pledge never joins a history, and must not in general: a cluster that is restored node by node
would undo that by itself.

## Fix

Each restore or import draws a random id. As it pledges, each founder asks the others for theirs, and stores them all. A
restored node that meets a history asks its voters for those ids. If its own is among them, it joins as a node that has
lost data.

A node that joins takes the ids over from the others first, and one that has none goes on asking, ever more rarely. So
they outlast the founders' disks.

That needs a running voter that has the ids, a folder that this release filled, and no accepted loss in between.
Otherwise the node waits as before, and its status says what to do.

## Test

`BootstrapTest.aFoundersDiskInItsRestoredStateRejoinsButANewRestoreOfTheSameEventsDoesNot`,
`aFoundersDiskInItsRestoredStateRejoinsAfterEveryOtherDiskHasBeenReplaced` and
`aVoterThatHasLostTheRecordOfRestoresTakesItFromTheOthers`.

## Cost

Two small files, `restore-id` and `founding-restores`, and a new peer service. `a69ddc4f` ignores all three. An empty
node joins up to a second later if a peer falls silent just then.

## Review

By reading only: a crash between the steps of joining, a restore that is copied to every voter, a further import after a
pledge, and a founder that once voted alone. Each ends as a node that has lost data, or one that waits. Nothing was
found.

The inherited ids held on real processes under load. Every voter was emptied in turn, one leaving only `founding-restores`,
as a crash while joining would. A new restore of the same backup then waited, and a founder's restored state rejoined. Two
such disks beside one whole voter stopped the cluster, which said that they had lost data.
