# A restart forgot a dispute, and the changed entry spread

## How it showed

A tester of [the comparison of digests](W8-changed-entry-without-a-digest.md) changed a term on a voter that had no
digests, while a third was away with an empty disk. The voter found the dispute, and did not stand. After a restart it
led, and gave the entry to the empty voter. The two then outvoted the right one.

Reading showed two more faults. A voter counted as compared although its digests had not arrived in time. And a dispute
could stop a healthy majority: the voter with the digest may be the damaged one. If it then died, and the third lagged,
nobody could be elected.

## Cause

A dispute was only in memory. The scrubber gave the entry a digest within seconds, so the next start compared nothing.

## Fix

Disputes are kept in the file `disputed-entries` until the entry has been replaced or another voter has the same. To
keep the entry's digest blank would not do: only the last segment is compared, and under load it is finished in seconds.

A voter that gives no digests is asked again, up to thirty times, since an earlier release never gives any.

A disputed voter stands after all if no voter that answers has the stretch of log in which the entry lies, and those
that answer with a shorter log make a majority with it. Its disk could be a sound one, and no other can lead. Where a
voter that has that stretch answers, either the others elect one of themselves, or no healthy majority is there.

## Test

`ChangedEntryTest.aRestartDoesNotEndADispute`, with the entry in the last segment and in a finished one, and
`aHealthyMajorityServesOnceTheVoterThatContradictsItIsAway`. Each fails without its part of the fix. The tester's script
passes. `DigestComparisonTest` has [digests that come late](voter-stands-while-digests-are-late.md).

## Cost

A new file, which earlier releases ignore. A restart no longer ends a dispute that blocks an election. That takes a
disputed voter with the longest log, and no healthy majority among those that run. An operator who cannot start the
other voters can delete the file while the node is stopped, and so accept that the entry may spread.

A changed entry can spread to a lagging voter while every voter that has the right one is away. That is the first of
the [cases that stay open](W8-changed-entry-without-a-digest.md#what-stays-open), although a dispute was seen before.
