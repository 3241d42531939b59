# D6. A stray segment made a node stop at every start

## How it showed

Another cluster's segment was copied into a stopped voter's log, under its own name. The voter stopped three times in a
row, each time as it tried to repair that file.

## Cause

A segment's name says at which entry and position it begins. The repair took the name for true, and filled the file with
entries that begin at another position.

## Fix

Once the entry before a finished segment is known to be this log's, it says what the name must be. `StraySegments` sets
aside a file with any other. The segment before it then reaches as far as it did.

A stray file that sorts last becomes the log's end, which only the comparison of hash chains can condemn, as before.

## Test

`SwappedSegmentTest.oneThatComesUnderItsOwnNameIsSetAside`.
