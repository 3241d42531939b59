# A read replica stayed under a voter whose disk was stuck, or kept returning to it

## How it showed

An independent check of replicas hung one follower's writes. While only declines committed, its replica failed every
fresh read for 45 s and showed as healthy. While events committed, the replica left, came back every ten seconds, and
failed about 30% of its fresh reads.

## Cause

`VoterFeedSource` compared positions alone, and a batch without events takes none. And it measured its staleness only while
it had children, so it looked sound as soon as the last one had left.

## Fix

It compares the whole fresh head, as a read does. It measures while any voter has children, which costs a childless voter
two ReadIndex calls a second.

## Test

`VoterFeedSourceTest`.
