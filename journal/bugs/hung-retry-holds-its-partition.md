# A retry of a parked event that hung held its partition for good

The retry locks the partition's checkpoint, and its instance kept its lease, so nobody ended that transaction. It is now an `Attempt` like a
worker's, and the coordinator gives it up at the same limit. It needs no other instance for that, since the owner is what waits.

**Test.** `ViewTransactionBehaviour.aRetryThatHangsIsGivenUpAndItsPartitionGoesOn`, on both databases.
