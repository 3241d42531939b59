# A replica that was stopped dropped its newest entries

**Found** by `PromotionTortureTest`, seed 943767687: a replica had served 2,780 events, and its promotion kept 2,748.

A replica writes four times a second, and a stop ended its writer without a last write. That was harmless while the voters always had those entries.
With promotion, its folder can be the only copy. A stop now waits up to two seconds for that write. A replica that is killed still loses up to a quarter of a second.

**Test:** `ReplicaLogTest.aStopWritesWhatWasServedFromMemory`.
