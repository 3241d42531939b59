# What an after-commit listener published in a view was not heard

**Found by** an independent check of [the fix for listeners](after-commit-listener-never-runs.md).

**How it showed.** A listener's transactional method wrote ten rows and published ten events. No second listener ran.

**Cause.** Listeners ran with no synchronization, so the method's own one ended with the status "unknown".

**Fix.** Each listener runs as a transaction in its turn. The same check showed that a crash loses a queued `@Async` listener,
which only its executor knows of. The guide had promised otherwise, and now sends such work to a consumer.

**Test.** `SpringHandlersTest.whatAListenerPublishesIsHeardToo` shows it.
It was written with the fix and not run without it.
