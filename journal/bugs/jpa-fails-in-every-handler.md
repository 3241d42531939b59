# With Hibernate, every use of JPA failed in a view's handler

**Found by** an independent check of the Spring guide, with Boot's JPA starter.

**How it showed.** `repository.save` threw "not an instance of org.hibernate.Session", so every event was parked.

**Cause.** [An earlier fix](jpa-refuses-a-views-transaction.md) bound a proxy of `EntityManager` alone. Spring calls the
methods of the provider's own interface on it. No test had a real provider.

**Fix.** There is no proxy now. `OpenedOnUse` is a holder that makes the real entity manager when Spring first asks for it,
as the application's transaction manager would. A proxy of the provider's interface lost: it needs a false transaction of
the provider's type too, and that one hid [failures](jpa-writes-of-a-batch-are-lost.md) from Spring.

**Cost.** A transactional method that fails takes a second connection until the batch ends, even if it used only JDBC.

**Test.** `SpringHandlersTest.anInjectedEntityManagerWritesInATransactionalMethodAndOutsideOne`, on Hibernate and
PostgreSQL, failed before.
