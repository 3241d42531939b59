# Axon committed a processor's token although its handler's event was rejected

**Found by** an independent check of the connectors. It had been a lead, by reading.

**How it showed.** A handler appended a ticket and met a conflict. The token moved past the sale, and the ticket was never
issued. With Axon's in-memory engine the unit of work rolls back, and is tried again.

**Cause.** The engine sent its events in Axon's commit phase. Every step of a phase runs even if another fails, and the
database's commit is one of them.

**Fix.** The events go in a phase of their own, after the subscribing handlers and before the commit. If the database's
commit then fails, the events are stored and the handler runs again, as before.

**Test.** `EngineTest.nothingElseInAUnitOfWorkCommitsIfItsEventsAreRefused` failed before.

**With the fix taken out.** The test fails without the step before the commit.
