# A discard and a retry could leave a tag held up

## How it showed

A tester of the integrations saw it in the code. The test below then showed it on H2 and on PostgreSQL: after
`discardParked` and `retryParked` had both returned, a tag's later events were still parked, behind nothing that had
failed.

## Cause

A discard took no lock. The owner could be parking another event behind the discarded one, in a transaction that the
retry did not see yet.

## Fix

A discard locks the partition's checkpoint, as everything else does that adds or removes a parked event.

## Test

`ViewFailureBehaviour.aDiscardAndARetryFreeATagBehindWhichAnEventIsJustBeingParked`.

## Cost

A discard waits for the partition's transaction. Like a retry, it throws after 2 s, and can be repeated.
