# A transactional method failed in a view if JPA was on the class path

**Found by** an independent check of the Spring guide, with `spring-transactional-method-fails-in-a-view-beside-jpa`.

**How it showed.** Every event was parked with "Pre-bound JDBC Connection found", though the method used only JDBC.

**Cause.** Spring Boot then makes `JpaTransactionManager` the application's manager. It joins a transaction only if an
entity manager is bound too, and refuses to begin one over a bound connection.

**Fix.** `JpaTransactions` binds an entity manager that opens at its first use, in a transaction of its own that ends with
the handler. One that is opened at once would take a second pooled connection for each batch. One that refuses
everything would break handlers that read through JPA.

**Test.** `SpringTransactionsTest.aTransactionalMethodJoinsTheViewThoughJpaManagesIt` failed before. It has no real
JPA provider, which hid [two](jpa-fails-in-every-handler.md) [bugs](jpa-writes-of-a-batch-are-lost.md) of this fix.
