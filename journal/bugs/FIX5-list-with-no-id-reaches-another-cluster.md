# A list with no id reached another cluster

**Found by** `UnheardTest.anUnrelatedNodeIsNotTakenBesideTwoStoppedVoters`, which was expected to fail. With the real voters
stopped, new clients and commands used a test cluster at one of their addresses.

**Cause.** Nothing in such a list says which cluster is meant.

**Fix.** [Two or more addresses need the id](../address-lists.md), in the three clients and every command but `init` and `status`.
The Spring starter, the views, Axon and the relay pass their list to the Java client. The JUnit extension and the chart's
`KESTREL_CONNECT` have one address.

**A second path,** found by reading: an empty read replica followed the first cluster of its name to answer at `--replica-of`, and a
rehearsal has that name and the same certificates. The option now takes `ID@`. Without it, each of several addresses must answer for
that cluster or be one of its voters' (`FirstHistory`). A replica that has a history keeps to it, as before.

**Tests.** `DiscoveryTest.severalAddressesNeedTheIdThoughOnlyOneAnswers` and
`ReadReplicaTest.anEmptyReplicaNeedsTheIdBesideAnAddressThatMayBeAnotherClusters` were seen to fail without the fix. The scenario
`severalAddressesNeedTheIdThoughOnlyOneClusterAnswers` runs every client, and `TwoLocalClustersTest` the commands.
