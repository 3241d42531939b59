# One of Axon's own tests gave a conflict only 50 ms

## How it showed

A developer met it.
On a busy machine, `usingConsistencyMarkerFromSourcingEventToAppendAfterAppendWithConditionIsNotAllowed` failed once in
`AxonSuiteTest`: its append had not failed yet.

## Cause

It means to wait up to five seconds, but gives `isDone` to Awaitility's `untilAsserted`, which ignores the result. So it
waits only for the first poll.

## Fix

In that test alone, a commit returns once it has an outcome, within those five seconds. Its assertions are unchanged.

## Test

That test.

## Cost

None.
