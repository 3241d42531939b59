# A voter offered the outline of entries that it had given up

## How it showed

By reading, in a review. It was not seen on a cluster.

## Cause

A voter works its outline out as soon as it has a linked entry, committed or not, and noticed only at its next turn, up to a second
later, that a new leader had replaced those entries. If that leader's chain began at the same index, such answers, and those of
voters that still had the old entries, could make a majority. The anchor would then have condemned the right entries on every voter.

## Fix

An outline is offered only while the log holds the linked entry that follows it. The leader's is committed before it asks, so no
majority holds another.

## Test

`AnchorKeeperTest`.
