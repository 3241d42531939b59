# A small replica sometimes held two copies of a large entry, and died

**Found by** `SmallReplicaTest.theyFollowGroupsWithMoreKeysThanAreNowAllowed`, which failed a run of CI at `783d673c`.
The same commit had passed a full run an hour before.

**How it showed.** Repeated on four cores, the test lost a replica to `OutOfMemoryError` in two runs of six.

**Cause.** The fetcher holds its turn at `LargeEntryLock` until the writer has stored the entry. The writer wakes it,
and can lose its core to it at once, while its own frame still refers to the 19 MB. The indexer then gets its turn, and
reads the entry again. One heap dump shows the writer inside `unpark`, as the only root of the first copy. In the other
that copy had lost its last root by the time of the dump. About 17 MB are live besides, so any overlap is fatal.

**Fix.** Every thread that is handed an entry within a turn can be late in this way, and the lock covered only two such
cases. So the arrays that hold whole entries come from `LargeCopies`. On a small heap it knows the earlier ones weakly,
and waits for the collector to free them if the next would not fit. It gives up after about ten seconds.

Clearing the writer's reference alone would have mended this one case. It was not tried.

**Test.** `LargeCopiesTest` forces the overlap, and dies without the fix. The unchanged test of replicas then passed 14
runs of 14.

**Cost.** None on heaps of 160 MiB or more.
