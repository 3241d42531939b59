# The remedy for an Axon processor after a restore did not exist

## How it showed

The guide and an error message said to reset the processor. A tester of the clients tried that with a real processor,
after a backup and a restore. In Axon 5.0.1 `resetTokens` always throws `ResetNotSupportedException`.

## Cause

[The earlier fix](axon-reset-takes-new-events-for-replays.md) was tested with tokens, and with no whole processor.

## Fix

Both now say to store a `ReplayToken` for each segment. When the tester did so, the 4 events that were kept were
replays, and 20 new ones were not.

## Test

`EngineTest.aResetAfterARestoreReplaysOnlyWhatWasCommittedBeforeItsToken` builds the token as the guide says. Only words
changed, so no test fails without the change.

## Cost

None.
