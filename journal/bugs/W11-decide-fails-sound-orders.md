# `decide` failed sound orders

## How it showed

One decision with a tag that was too long made all those in its round Invalid, and so did many sound ones that together
named too many types. Apart from that, logic that threw on a lagging node's answer, or over the event of an earlier
member that was then declined, failed its order although the log gave no cause.

## Cause

`Lane` meant to let each decision read for itself after an invalid read, but looked at the `CompletionException` around
the failure. It bounded a round's query items, and not their names. And it passed an exception on at once, although,
like a "no", an exception appends nothing and so no condition guards it.

## Fix

The failure is unwrapped, and a round is bounded by its names too. An exception takes the same path as a "no": it stands
only on a fresh read of committed events. The Python and TypeScript clients always read fresh, and for one decision at a
time.

## Test

Four tests of `DecideFaultsTest`, each of which fails without the fix. Every client runs the scenario
`doesNotFailADecisionOverAStaleRead`.

## Cost

Logic that throws costs one more read, and is Refused while no fresh read can be had.

## Review

By reading, it holds, but for checked exceptions, which are in the review of W4.
