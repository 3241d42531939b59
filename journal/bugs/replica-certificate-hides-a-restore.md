# A parent with a replica's certificate hid a restore from its child

**Found by** an independent check of the fix that gave read replicas certificates of their own.

**How it showed.** A replica that reached only such a parent was not marked as left behind, and `promote` took its dead history.

**Cause.** The check at a node's start opens a network of its own, which accepted no answer under such a certificate.

**Fix.** It gives replicas the same rights as the node's own network.

**Test.** `SecureReplicaChainTest.aChildLearnsOfARestoreFromIt`. Without the fix it was seen to fail: `promote` exited with 0.
The check's script passes too.
