# Over UmaDB's protocol and /dcb, a resend had another key, and two rivals had the same

## How it showed

An independent check of the protocols found that a declined conditional sale committed when a copy with another
`traceparent` arrived (`umadb-traced-resend-commits-after-it-was-declined`), and that such a copy of a stored one got an
integrity error if a tracking marker lay before it (`umadb-traced-resend-past-a-marker-is-a-conflict`). Its reading of the
guide added two: rivals with identical events and nil UUIDs were both told of success, and a resend was stored twice if its
condition missed its own events. `UmaDbTest` asserted both of those.

## Cause

Conditional requests had a path of their own. Their key held the trace context, or they had none, and a search after the
conflict stood in for it. That search knows only commits, and did not skip markers.

## Fix

One rule is left: a request has a key if each event has a UUID that is not nil, and the key leaves the trace context out.
Until format 5 a conditional request keeps its earlier key, since a node of `d09e3105` may get the resend. The search stays
for requests that were stored so, and skips markers. One test of `eventsourcing-umadb` expects a resend with the nil UUID to
succeed. No node can tell that from a rival, so by reading it now fails; that suite was not run again. A traced conditional
append costs one more fresh look-up.

## Test

`UmaDbTest`: `aConditionalSaleHasOneKeyUnderEveryTrace`, `aRetryUnderAnotherTraceIsRecognisedPastAMarker` and
`aRequestIsAppendedAgainOnlyIfItsEventsHaveNoIdentity`. All three fail if the key has the trace, the search is gone and the nil
UUID counts.

## Afterwards

Resends from before an upgrade were [fixed later](WRONG6-resend-with-no-trace-or-from-before-an-upgrade.md).
