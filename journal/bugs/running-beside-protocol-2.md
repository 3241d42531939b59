# Running beside `a69ddc4f` could lose a sale

**What happened.** That build compares no hash chains, so a follower on another fork of the same term acknowledged its entries. It also
made other keys for UmaDB's requests, so a resend could be stored twice.

**Fix.** Peers of protocol 2 are refused, with the release that they need. A probe with no chain is refused too. The seal's annex, the
optional fields of heartbeats, and the feeding of large batches in one piece are deleted. That build's files still open, after a
full stop.

**Cost.** `2f8ca06c` takes any other seal than its own for none, so going back to it counts as a reboot. The alternative was to keep the
annex for good. The new seal skips fields that it does not know, so later releases can add theirs without that choice.

**Tests.** `VersionsTest.aNodeOfProtocolTwoIsRefused`, `ChainProbeTest.aProbeWithNoChainIsRefused`, `SealerTest`, `EarlierReleasesTest`.
