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

**Cost.** A replica that is to be promoted needs a voter's certificate.

**Left.** A certificate without that name stays a voter's, since earlier ones must keep working; only a new authority ends them. `d09e3105` ignores the name. A replica
checks its clients' tokens itself, so its key can still read, append, change rules and confirm the clock. One that takes over a voter's address can answer for its log in a repair.
