# A message could be dealt again after its acknowledgement

**Found by** reading `StateLoader.goOnWithPass`. An independent check of consumers then saw one sale get two tickets.

**How it showed.** In the simulation, under a leader with no room for all deferrals, an acknowledged message was dealt again.

**Cause.** After changing a deferral, the loader must not read deferrals until the index has that change. It asked whether
any change was unrecorded. But the commit loop records changes whenever the loader lets go of the lock, and then none was.

**Fix.** The loader notes each change while it still holds the lock, also when it defers a stored backlog.

**Test.** `StateLoaderTest`, which was seen to fail.

**Cost.** At times one more row of progress.
