# D5. A founder that was once alone did not ask the others for a repair at start

## How it showed

A sole voter was joined by two more, and the header of the entry that its checkpoint names was damaged. Started with the
same command as ever, it exited and said that no other voter had a copy.

## Cause

Until consensus has started, healing went by `--voters` alone. A sole voter did not ask its archive either.

## Fix

Healing also takes the added voters that the checkpoint names. A sole voter asks its archive before it gives up.

## Test

`DamageAtStartTest.onAFounderThatWasOnceAlone` and `onASoleVoterWhoseArchiveHasIt`.

## Review

By reading only; nothing was found.
