# S10. Appends with many tags killed a leader, and the scrubber killed an idle replica

## How it showed

Appends of 10,000 events with 64 new tags each ran a leader with 512 MiB out of heap, even one at a time. A small
replica that had followed appends with 22 tags an event died later, when its scrubber came to one.

## Cause

- On the leader, each such batch swelled a memtable and its successor ([S3](S3-one-append-kills-small-replicas.md)).
- The sequencer's window keeps its newest slice for speed, even once the index has it. One such append made a slice of
  several times the whole window's size.
- The scrubber's comparison of a batch with the index built a map of all its names, at some hundred bytes each.

## Fix

- Batches are indexed in slices.
- The window forgets a slice that is larger than the window as soon as the index has it.
- `BatchCheck` compares a few events at a time, and holds about 512 KiB.

## Test

`WindowTest.anAppendThatIsLargerThanTheWindowIsForgottenOnceTheIndexHasIt`, `LargeBatchTest.noMemtableHoldsAllOfIt`, and
`LargeBatchTest.itIsComparedWithTheIndexAFewEventsAtATime`.

## Cost

Appends that were resolved just before such a large one was indexed are resolved again.

## Review

By reading only: the window forgets a slice only once the index has all of it. Nothing was found.
