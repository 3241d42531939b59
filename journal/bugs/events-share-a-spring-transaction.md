# The events of a batch shared one Spring transaction

**Found by** an independent check of [the fix for listeners](after-commit-listener-never-runs.md), which caused it.

**How it showed.** With a `DataSource` that routes by tenant, all rows of a batch went to its first event's tenant. With
JPA, one event's `clear` dropped ten earlier events' writes, and a stale entity undid another event's update.

**Cause.** While a synchronization is active, Spring keeps the first connection of every `DataSource`, and one session of
every persistence unit. It was active for the whole batch, and the view's own JPA session was never flushed in between.

**Fix.** Each event of an `onEvent` view has its own synchronization, after which JPA is flushed and cleared.

Committing JPA after every event was tried first. One event's failure then repeated its neighbours' writes, and a plain
`persist` parked them. So JPA commits early only if a callback is to be told.

**Cost.** JPA flushes for each event. A later event's failure repeats the callbacks of those before it in the batch. Within
one call, which is a batch for `onBatch`, a routing `DataSource` keeps its first tenant, as in any Spring transaction.

**Test.** `SpringHandlersTest.eventsShareNoEntities` and `eachEventChoosesItsOwnConnectionToAnotherDatabase` show it.
They were written with the fix and not run without it.

**Open.** A bare `merge` or `persist` for a persistence unit on another `DataSource` is dropped, where Spring used to refuse
it. Spring does so inside any transaction of another manager, since it asks only whether some transaction is active, and
listeners need that to be so. Flushing such a session would also save entities that were changed but never meant to be saved,
and JPA has no standard way to ask whether one is dirty. Neither was built.
`aBareWriteThroughJpaOnAnotherDatabaseIsKeptOrRefused` is expected to fail.

## Review

An independent check of this fix found three more things, with no fault.

- **What JPA published as it flushed, as from `@PostPersist`, reached no listener.** The flush had moved behind the event's transaction. It is now inside.
  `whatJpaPublishesAsItFlushesIsHeard` was seen to fail.
- **Open, and caused by this fix:** with no callback, JPA commits at the batch's end, but takes its locks at each event's. A later event's `REQUIRES_NEW` then waits for its own thread.
  Before, that write was lost. `jpasLocksEndWithTheirEvent` is expected to fail. Not tried: committing after every event. A later event's failure would then repeat each earlier write.
- The guide said that a callback's failure outside the database is only logged. One in a transactional method, or in `afterCommit()`, has always failed the event. Only the guide was changed.

Both open cases [have since been fixed](FIX7-spring-views-lose-or-keep-the-wrong-writes.md).
