# A database's only view stayed `LIVE` without its tables

**Found by** an independent check of the connectors.

**How it showed.** PostgreSQL was restored to before the first start of its only view. The view was never built again, and
health checks saw nothing.

**Cause.** The views' own four tables were gone too. The monitor kept the last stage that it had read, and only a retired
version looked whether it was missing.

**Fix.** A view whose own tables cannot be found is `STOPPED`, makes them again, and registers.

**Test.** `ViewFailureBehaviour.soDoesOneThatHasGoneBackToBeforeAllViews`.
