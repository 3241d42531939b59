# An early `member adopt` blessed every later snapshot

## How it showed

An independent check of upgrades found it (`upgrade-early-adopt-lets-a-snapshot-sell-twice`). An operator adopted a folder,
truthfully, while `2f8ca06c` still ran on it. A later snapshot, from before the cluster grew, led alone under the new
release and sold a seat again.

## Cause

The request was an empty file. The earlier release left it there, and any node that ever found it obeyed.

## Fix

The file describes its moment: the machine's boot, the inode of `log/`, the vote's term and the last checkpoint. A node
drops a request that does not fit, and its status asks again. That alone leaves a block-level snapshot of an idle node
that comes back with no reboot, so the command also refuses a folder on which an earlier release runs. It tells that by
the lock, which this release takes one byte shorter. A marker with a process id was rejected, since containers reuse
those. Keeping the request beside the seals was too: the command does not know where a node keeps them.

An adoption of a stopped node has to be repeated if the machine reboots before the node starts.

## Test

`LogOwnerTest.anOperatorsWordHoldsNeitherAfterAnotherRunNorInACopy` and
`UpAfterAnUpgradeTest.itCannotBeAdoptedWhileThatReleaseRuns`.
