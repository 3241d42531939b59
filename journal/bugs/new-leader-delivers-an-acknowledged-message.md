# A new leader delivered an acknowledged message again

**Found by** an independent check of consumers, once in nine trials. One sale got two tickets, each with a receipt that held.

**Cause.** A leader with too little room for the stored deferrals works them off in passes over the index. It waited for the
index only if it recorded their changes itself. If the commit loop had taken those first, the next pass read the old rows.

**Fix.** `StateLoader` notes each change while it still has the lock. `StoredBacklog` and `unclog` go the same way.

**Test.** `StateLoaderTest` takes the changes at every release of the lock. It fails without the fix.

**Cost.** None.
