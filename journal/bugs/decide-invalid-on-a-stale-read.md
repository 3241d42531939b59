# `decide` called a sound order Invalid

## How it showed

A tester of the clients found it in the Java client, with no fault. The logic took a tag from a fact that had just been
committed, and used an empty text if the fact was missing. A follower's read lagged, and the order ended as Invalid.

## Cause

A first read may lag, since the append's condition guards it. But the condition of an invalid append is never judged. A "no" and an exception
were checked against a fresh read, and this was not. The Python and TypeScript clients always read fresh.

## Fix

Invalid events stand only on a fresh read. Otherwise the logic runs again on one.

## Test

`DecideFaultsTest.invalidEventsFromALaggingNodesAnswerAreCheckedAgainstAFreshRead` fails without the fix.

## Cost

A decision that is really invalid runs its logic twice, and takes one fresh read.
