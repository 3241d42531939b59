# Revoking a token did not end its access

**Found by** an independent check of scopes (`scope-revoked-token-keeps-its-connections`), and by reading the guide.

**How it showed.** A revoked reader kept its connections for an hour by waiting for a position. A revocation in a file
that the node could not read never took effect.

**Cause.** Closing waited for any open call, without limit. An unreadable file left the last tokens in force.

**Fix.** A wait for a position fails when its token is revoked, in `Permit`, which every protocol uses. Any other call
keeps the connection for six seconds at most. After ten seconds without its file a node refuses every token, as
unavailable so that clients move on, and fails `/readyz`.

**Test.** Two tests of `ConnectionOwnerTest`, and `TokenWatchTest.aFileThatStaysUnreadableMayHaveRevokedAnyToken`.

**Cost.** A file that is unreadable on every node stops all clients until it is mended. A slow append of a revoked token
ends as Unknown.

**Still open.** A read replica's certificate is as good as a voter's.
