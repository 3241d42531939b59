# An Axon stream from `LATEST` could miss the caller's next append

## How it showed

A tester of the clients suspected it by reading. The test below then showed it, on three nodes.

## Cause

The stream asked for the head, and returned at once. An append that followed could commit before that read was served.

## Fix

Opening such a stream waits for the head. A failure is still reported by the stream.

## Test

`EngineTest.aStreamFromTheLatestEventHasTheOneThatIsAppendedNext` tries 300 times, and failed without the fix. It does not
force the race.

## Cost

That call blocks for one fresh read, so it must not be made on a thread of the client itself. Axon's handlers run on others.
