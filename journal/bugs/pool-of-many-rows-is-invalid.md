# A pool of many rows is Invalid

## How it showed

A pool may have 200,000 tags. With each in a row of its own, as for a floor with no neighbours, gRPC answered "has more entries than a request may hold".
`ChargedMemoryTest` found it, since the request never arrived.

## Cause

`FieldCounter` bounds the messages in a request by what the largest group needs, about 25,000. A row is a message. The leader counts a change that a follower passes on in the same way.

## Fix

A change of a pool may have a row for each tag, and is charged for its rows.

## Tests

`PicksTest.theLargestPoolServesTheLargestPick`, and `most-rows` in `ChargedMemoryTest`.
