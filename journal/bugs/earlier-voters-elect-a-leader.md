# Disks of an earlier membership elect a leader

## How it showed

On real processes of `2f8ca06c`, with one faulty node of three, a seat was sold twice under one history id.

- A cluster grew from one voter to three. The founder rebooted on a snapshot from when it voted alone, cut off, with its first command line, and led.
- n4 replaced n3 while n2 was down. n3 was emptied, n1 went back, and the three founders elected a leader without n4.

## Cause

A vote is discounted by the voters in the candidate's log. One voter discounts nothing, and three discount one disk, although an emptied retired node is a second that has
forgotten. [The rules against that](old-disks-revive-earlier-voters.md) needed a call from a later voter, or a command line that named one.

## Fix

The leader refuses the changes that make old disks a quorum, an empty disk adds nothing, and a folder of an earlier release has no vote until it is trusted or adopted.
See [three to five voters](../three-to-five-voters.md).

## Tests

`OldMembershipsTest` loses a sale without each rule. `GrowthTest` has the first case on real processes, with the previous release growing the cluster, and the refusal and
restore that take its place. `OutgrownDiskTest` and `EarlierVotersTest` were expected failures, and now pass. `CampaignTest` has the empty disk's vote.
