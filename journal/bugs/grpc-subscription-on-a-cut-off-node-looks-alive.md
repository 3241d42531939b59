# A plain gRPC subscription on a node with no leader went on reporting progress

**Found by** an independent recorder of clients' requests, in two runs.

**How it showed.** The stream looked like a quiet log for over 12 s. Over HTTP and UmaDB's protocol it ended.

**Cause.** [The earlier fix](H15-subscription-on-a-cut-off-node-looks-alive.md) left gRPC out, since our clients notice by themselves. Generated ones do not.

**Fix.** Every subscription goes through the one `StallWatch`.

**Test.** `CutOffSubscriptionTest`.

**Cost.** While a cluster has no leader, our clients' subscriptions also reconnect every few seconds.
