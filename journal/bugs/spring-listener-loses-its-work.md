# A Spring listener was acknowledged before it ran, or never ran

## How it showed

An independent check of the connectors found that an `@Async` listener's failed transaction was not tried again
(`spring-async-listener-is-acknowledged-before-it-runs`), and that with lazy initialisation a listener got no worker
(`spring-lazy-listener-never-runs`). The guide's listener also issued a ticket only for a message's first event.

## Cause

The proxy of an `@Async` method returns at once. Listeners were found only as their beans were made, and workers were
started once.

## Fix

An `@Async` listener stops the start, if asynchronous calls are enabled. Calling it past its proxy was rejected, since that
would skip its transaction too. At the start, listeners are also found by the declared types of all beans. A later bean
whose declared type hid its listener fails when it is made. The guide's listener handles every event.

## Test

`ListenerTest`, on Spring Boot 3 and 4.
