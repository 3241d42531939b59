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

A stray file that sorts last is [another case](stray-segment-that-sorts-last.md).

## Test

`SwappedSegmentTest.oneThatComesUnderItsOwnNameIsSetAside`.

## Review

By reading: this build and `4f49d9d` both name a segment after the entry before it, so a sound file is condemned only if
that entry is another log's and passes for proven. That takes a stray file that has become the log's end. The file is
then moved to `log/damaged`, and not deleted.
