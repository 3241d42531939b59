# A test used a token before its read replica had it

**How it showed.** `SmallReplicaWorkersTest` once got "holds no token that this node knows". The voter had read the new token at 12.384 s, the
client called the replica at 12.483, and that read it at 12.550.

**Cause.** The tests' `addToken` waited only for the first node. The store was not at fault.

**Fix.** It waits for every node.
