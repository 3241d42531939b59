# A voter that followed a vouch on the previous release took it for a loss, for good

## How it showed

The power failed during a rolling upgrade. Two voters of this build were vouched for, and the third came back later, still
on `2f8ca06c`. After its upgrade its status called the fork an accepted loss that nobody may follow, while the others said
that everyone may. A reader with an old checkpoint was stopped or not, by the node that it happened to ask.

## Cause

That release stores only the start of a lineage, which reads as an accepted loss. A voter asked its peers for a lineage only
if it had none.

## Fix

It also asks if its own says no more than that release keeps, and takes one that says more.

## Test

`VouchDuringUpgradeTest`, with real processes of both releases.
