# Through Axon, events that were never stored were confirmed

## How it showed

An independent check of the connectors found two cases. `publish` outside a unit of work succeeded for events that were
declined (`axon-publish-confirms-what-was-not-stored`). And a command succeeded without the event that a subscribing
handler had appended (`axon-event-of-a-subscribing-handler-is-dropped`).

## Cause

The sources of Axon 5.0.1 confirm both. With no context, `StorageEngineBackedEventStore.publish` waits for `appendEvents`
and drops the future of `commit`. With one, it hands `appendEvents` its live list, runs the subscribers, and only then
commits. The engine copied the list in the first call, and sent in the second.

## Fix

An unconditional append with no context is stored inside `appendEvents`, and so cannot be rolled back. Otherwise the list
is read at the commit. That alone would have stored a handler's decision with no condition, since Axon makes that before
the handlers run. So whatever is sourced after `appendEvents` adds a clause of its own, if an event follows it. At first
every such read did, and an independent check found that a handler which only fed a gauge then failed 39 of 40 sales. An event that comes during the
commit itself fails the unit of work.

## Test

`EngineTest`: `aPublicationOutsideAUnitOfWorkEndsWithTheStoresAnswer`,
`whatASubscribingHandlerAppendsIsStoredWithTheCommandsEvents` and `andWhatItHasReadJoinsTheCondition`.

**With the fix taken out.** Each of the three tests fails without its part: the early store, the live list and the late reads.
