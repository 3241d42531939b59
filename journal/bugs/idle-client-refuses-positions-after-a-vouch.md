# A client that was idle during a vouch refused every later position

## How it showed

A review read the clients' `Pin`. A standby had connected and made no call. After a true vouch, each of its appends and
subscriptions whose `after` lay beyond the fork point got `OTHER_HISTORY`, with the advice to drop what was built. It would
have stopped refusing once it had seen such a position itself, but an application that always passes one never let it.

## Cause

A client that is given a history judges its caller's positions in that one, since they were stored with it. The test for
that was "has seen nothing", which is also true of a client that found the history by itself.

## Fix

Only a client that was given its history does so. One that found it behaves like one that started after the vouch.

## Test

`ForkTest.aClientThatWasIdleUntilAfterAVouchTakesPositionsOfTheNewHistory`, and the same case in Python and TypeScript.
