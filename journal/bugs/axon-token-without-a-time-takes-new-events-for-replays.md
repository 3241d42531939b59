# After a restore, an Axon token of an earlier build still took new events for replays

## How it showed

The author of [the fix before](axon-reset-takes-new-events-for-replays.md) noted it as a limit. The test below then showed
that such a token was compared with those of the new history, with no error.

## Cause

A token that `a69ddc4f` stored has no time, so it went by position, and a restored cluster gives lost positions to new events.

## Fix

Neither token says how much the restore kept, and a client cannot ask. So `covers` throws for tokens of two histories if
one has no time, and Axon asks it before it hands an event on. The error and the guide say which token to reset from.

## Test

`EngineTest.aResetFromATokenWithoutItsTimeIsRefusedUntilItSaysWhatTheRestoreKept`, which failed without the fix. No whole
event processor was run.

## Cost

Such a reset needs the number of events that the restore kept.
