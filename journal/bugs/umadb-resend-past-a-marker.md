# An UmaDB resend was told that its own event broke its condition

## How it showed

A tester of the clients found it, on five real nodes with short pauses. The condition was "nothing since I looked", the
log ended in a tracking marker, and the same request went to two nodes. One stored it, and the other gave an integrity error.

## Cause

A Conflict over a marker does not count, so the node reads on for a real match. If it found one, it answered by itself, and
never asked for the key again. The match could be the other copy, which had got past the marker first.

## Fix

Before it answers so, the node looks the key up, as of that read. If the key is settled, the store gives the answer. If it is
not, no copy can commit later, since each would meet that match.

## Test

`UmaDbTest.aResendThatMeetsAMarkerAndThenItsOwnEventGetsItsPosition` fails without the fix.

## Cost

One look-up for each failed condition that matches everything.
