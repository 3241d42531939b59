# `kestrel up` does not resume a folder of `2f8ca06c`

## How it showed

A review ran that release's `up`, stopped it, and ran this build's.

- After `member remove n3`, which that release's guide shows, nobody was ever elected. The status said to correct `--voters`, which `up` writes itself.
  `UpAndDownTest.aClusterThatHasLostAMemberIsResumed` had covered this, until it was changed to begin with four voters.
- After a reboot, `up` asked for the adoption of `n1` alone, and would have gone on for five minutes. `member adopt` refused the cluster's folder.
- `up --nodes 7` was refused before it looked whether the folder already had seven.

## Cause

[A cluster of one or two](../three-to-five-voters.md#options) leads only if `--voters` names nobody else, and `up` always named the founders. Adoption had been built for one node on one machine.

## Fix

When the folders are of one history and their latest checkpoint has one or two voters, `up` names only those. If only adoption can end its wait, it stops after five
seconds and names one command, `kestrel member adopt DIR`, which now takes all the voters there.

Two other ways were rejected. `up` could adopt by itself, but a copy of `up --nodes 1` from before other machines joined is the very bug. A node could overlook removed
founders in `--voters`, but a cluster that shrank and is restored onto its first machines has just that command line. So a pair that is run by hand must still
correct `--voters`. The first of the two to be upgraded used to look healthy, and the cluster stopped with the second. It now warns that it cannot lead.

## Tests

`UpAfterAnUpgradeTest`, on the real previous release, and `BootstrapTest.aVoterOfTwoThatServesBesideALargerCommandLineSaysThatItCannotLead`.
