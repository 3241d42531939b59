# A hung handler locked an SQLite file throughout an outage (HANG6)

**Found by** an independent check of views, with `views-hung-handler-locks-sqlite-through-an-outage`.

**Cause.** Overdue transactions were given up while the lease was renewed, and an instance that does not hear the cluster
renews none. The same held for retries, for lost sessions, and for a view that is retired or of another history.

**Fix.** There is one tick, which always ends what hangs. Only the renewal and the assignment depend on the cluster.

**Test.** `SqliteViewTest.norTheApplicationWhileTheClusterIsDown`.

**With the fix taken out.** The test fails when the tick needs the cluster again.
