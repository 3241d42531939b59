# HANG2. One flipped bit kept a voter down, or stopped the cluster or its follow-ups

## How it showed

Independent checks of disks and of upgrades found four cases: `disk-added-voter-asks-no-founder-for-a-repair-at-start`,
`disk-laggard-asks-only-retired-voters-for-a-repair`, `upgrade-one-bit-in-the-logs-owner-stops-the-cluster` and
`upgrade-one-bit-in-format-stops-follow-ups`.

## Cause

A repair asked only the voters that the command line or the node's own old log named. A damaged `log/owner` or `format`
was taken for an absent one, which means a folder of an earlier release.

`DamageMatrixTest` missed all four. Its victim was always a founder beside the other founders, and those had a leader,
whose next barrier adopted the log and repeated the format.

## Fix

A starting node also knows the founders' addresses, from its identity. Every step of a repair also asks the voters that
call.

A damaged owner is written again if the log holds a barrier that the checkpoint names, whose random boot ids no other
cluster has. It counts as adopted if the checkpoint's entry is chained, since that format begins only once no voter runs
a release with the old rules of membership. A second copy was weighed, but would not have helped the folders of
`d09e3105`. A missing owner is what a read replica's log looks like, and that may lack what the voter acknowledged. So a
voter's log also has an empty file, `log/owned`, and beside that a missing owner counts as damaged. The two further cases
of `LogOwnerTest` were seen to fail without it.

`format` has a copy. Without one, a chained entry at the checkpoint shows format 4, which is the highest that a release
without the copy can have written. Learning it from the peers' greetings was dropped, since a node can win an election
among peers that have not applied the agreement yet.

## Test

`DamageAtStartTest` (an added voter, a laggard), `LogOwnerTest.aDamagedFileNeedsNoOperatorEvenAfterAPowerCut`, and two
cases of `VersionsTest`. `DamageMatrixTest` has an added voter and a laggard as victims too.
