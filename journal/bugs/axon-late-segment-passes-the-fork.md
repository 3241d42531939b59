# A segment that Axon claimed later carried on beyond the fork

## How it showed

An independent check of the connectors found it (`axon-late-segment-carries-on-beyond-the-fork`). After a restore, a
processor started on a sound segment, and later claimed one that had handled lost sales. That one went on, and so skipped
the new sales at those positions.

## Cause

Tokens are checked when a stream opens. Axon opens it again only if the segments' lower bound has changed, and our bounds
were equal whenever they named the same histories.

## Fix

Equality takes in how far the furthest segment has come. A claim of a segment that is ahead now costs a new subscription.

## Test

`EngineTest.aProcessorCarriesOnAfterItsParentWasDeclaredDeadUnlessOneOfItsSegmentsSawMore`.

**With the fix taken out.** The test fails when equality leaves out the furthest segment.
