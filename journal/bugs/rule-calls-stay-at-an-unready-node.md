# `rule set` and `rule list` failed beside a healthy majority

## How it showed

A tester of the commands gave them three addresses, one of a voter that ran but was cut off. 8 of 24 asked only that one until their time was
up. A node that waited to be added did the same. `a69ddc4f` has the bug too.

## Cause

The Java client's calls for rules went again to the node that it uses for appends. While it knows no leader, that is any node that answers,
and a refusal did not make it choose another.

## Fix

A node that has refused such a call is avoided, as it is after other calls.

## Test

`TwoLocalClustersTest.nodesThatWaitToJoinAClusterCountAsItsOwnAndHoldUpNoRule` fails without the fix.

## Cost

None.
