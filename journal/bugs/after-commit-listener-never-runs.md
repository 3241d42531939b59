# A `@TransactionalEventListener` never ran for a view's handler

**Found by** an independent check of the Spring guide.

**How it showed.** Twenty sales were applied, and the listener was not called once. Nothing was logged.

**Cause.** The starter bound a connection but began no synchronization. So each transactional method began its own, and
Spring ended that with the status "unknown", which an after-commit listener ignores. An event that the handler itself
published was dropped, for want of a transaction.

**Fix.** `SpringTransactions` begins one synchronization for each call of the handler, and calls its phases in Spring's order.
One for the batch [was wrong](events-share-a-spring-transaction.md). What a
callback writes through JDBC commits with the view, and what it writes through JPA is committed too.

The callbacks run before the view commits, as the guide has always allowed. Running them after it was rejected: an
asynchronous listener would see the view's rows, but a crash or an unanswered commit would skip it for good.

**Cost.** One round trip for each event with a callback, so that no listener hears of an event that is known to be doomed.
Callbacks wait for the end of the handler's call, where some ran at the end of each method.

**Test.** The three tests of listeners in `SpringHandlersTest` failed before.
