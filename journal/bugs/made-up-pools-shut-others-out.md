# Made-up names of pools shut other tokens out

## How it showed

While one token's 82 picks of 100 unknown pools each were waiting, another token's first pick from a real pool was Refused. An independent check of picks found it.

## Cause

The leader has 8,191 entries for pools, and a name takes one whether or not it is a pool's. They were loaded in order of arrival.

## Fix

Tokens take turns at loading. Once three quarters of the entries are in use, a token gets no more while 200 of its names have not proved to be pools. So it takes
a dozen tokens to fill the rest.

## Tests

`PickHazardsTest.aTokenThatNamesThousandsOfPoolsLeavesRoomForAnothers`. No test holds the order of the turns.
