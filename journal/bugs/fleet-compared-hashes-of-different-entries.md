# The fleet's audit compared hashes of different entries

`BenchCommandTest` failed once (seed 68390759): all nodes had the same 505 events, but the first to be asked showed another hash than the rest.

The audit took a node's `agreedHash` as soon as its `agreedPosition` had reached the head. A Declined takes no position, yet changes the hash, and a stage
ends with a crowd that is mostly declined. So a node could still show the hash of an earlier entry. The run's folders were not kept, so that this is what
happened comes from reading.

**Fix:** the status has `agreedIndex`, and the audit waits until that has reached the voters' commit index. It demands equal hashes and digests as before.

**Test:** `ReadReplicaTest.onlyTheAgreedIndexTellsThatAHashCoversAClosedKey` shows two hashes at one position. No test forces the race in the benchmark.
