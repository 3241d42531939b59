# Revoking a token did not end its access

**Found by** an independent check of scopes (`scope-revoked-token-keeps-its-connections`), and by reading the guide.

**How it showed.** A revoked reader kept its connections for an hour by waiting for a position. A revocation in a file
that the node could not read never took effect.

**Cause.** Closing waited for any open call, without limit. An unreadable file left the last tokens in force.

**Fix.** A wait for a position fails when its token is revoked, in `Permit`, which every protocol uses. Any other call
keeps the connection for six seconds at most. After ten seconds without its file a node refuses every token, as
unavailable so that clients move on, and fails `/readyz`.

**Test.** Two tests of `ConnectionOwnerTest`, and `TokenWatchTest.aFileThatStaysUnreadableMayHaveRevokedAnyToken`.
Each fails with its part of the fix taken out.

**Cost.** A file that is unreadable on every node stops all clients until it is mended. A slow append of a revoked token
ends as Unknown.

## A read replica's certificate was as good as a voter's

**Cause.** A certificate named only the cluster, and a peer said for itself whether it votes.

**Fix.** `kestrel certs --replica`, and `up --secure`, add the name `urn:kestrel:role:replica`. Its holder cannot introduce itself as a voter, and can
make or answer only the calls in `ReplicaCalls`. Findings in a relayed bundle are ignored, whichever voter it names.

Not taken: holding the certificate's name against the membership, which would need no new certificates. The Helm chart shares one among all pods, other
authorities name them freely, and a voter that lags must follow a leader of which it has never heard.

**Test.** `ReplicaCertificateTest`, which was seen to end in its expected failure, and `SecureReplicaTest`.

**Three of our own ways still gave a replica a voter's key.** The chart did so unless `tls.replicasSecretName` was set, and now refuses that. A renewal
without `--replica` did, and now keeps the role unless the node is named after `--voter`. The guide to a second region asked for one, and now makes it at the promotion.
Two cases of `HelmChartTest` and `SecureReplicaTest.aRenewalKeeps…` were seen to fail. `SecondRegionGuideTest` follows the new drill.

`kestrel certs` cannot know the role of a new name (`aReplicaThatIsFirstNamedWithoutTheOptionCannotVote`, expected to fail), so its table says which can vote. A replica could
refuse to start on a voter's certificate. But that takes nothing from a key that exists, and would stop every secured replica that was set up by the guide of `d09e3105`.

**Cost.** A promotion needs `ca.key`. A release of the chart with replicas needs their Secret before it can be upgraded.

**Left.** A certificate without that name stays a voter's, since earlier ones must keep working; only a new authority ends them. `d09e3105` ignores the name. A replica
checks its clients' tokens itself, so its key can still read, append, change rules and confirm the clock. One that takes over a voter's address can answer for its log in a repair.
