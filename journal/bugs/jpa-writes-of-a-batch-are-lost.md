# A batch's JPA writes were rolled back while the view's checkpoint moved on

**Found by** an independent check of the Spring guide, with Boot's JPA starter.

**How it showed.** A service caught a duplicate key for one of ten sales. The view had ten seats, no fan and no failure.

**Cause.** Hibernate marks its transaction at a failure. Its `commit` then rolls back and throws nothing. PostgreSQL does the
same after any failed statement, also one that Hibernate does not mark.

**Fix.** Before JPA commits, `OpenedOnUse` looks for the mark and runs a statement on JPA's connection. Either fails the
batch, which is split until only the one event fails. The view's own held-back updates are sent first, so that an event
which the view refuses leaves nothing in JPA's tables.

Running JPA on the view's connection would remove the second transaction, but JPA has no standard way to be given one.

**Cost.** One round trip for each batch that uses JPA.

**Test.** The two tests of `SpringHandlersTest` whose names begin `aCaughtFailure` failed before, and each fails without the
checks. So did `anEventThatTheViewRefusesLeavesNoWriteOfJpaAndIsNotAnnounced`.
