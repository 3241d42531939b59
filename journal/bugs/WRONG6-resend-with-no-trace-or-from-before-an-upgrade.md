# A resend was stored twice if it lacked the trace, or began before an upgrade

**Found by** an independent check of upgrades (`upgrade-traced-resend-is-stored-twice`), and one of the connectors
(`umadb-resend-without-the-trace-is-stored-twice`).

**How it showed.** Over UmaDB's protocol and /dcb a charge was stored twice, and a declined sale committed.

**Cause.** Only requests with trace context got the key that leaves it out. And an earlier release's key is a digest of
bytes that a resend no longer has.

**Fix.** From format 5 every request with UUIDs gets that one key. An earlier key begins with the protocol and the first
UUID, so the index lists the keys with that start. If one has the same events under another trace, the resend takes it.
That needs no bound on age, which a search among old batches would. A memtable's keys are in no order, and reading
through them for each append would have stalled an upgrade under load, so `KeysInOrder` sorts those of the two old
families as they come.

A check of that fix found that in format 4 a resend with no trace still missed a traced first attempt
(`umadb-resend-during-an-upgrade-is-stored-twice`). The untraced key is looked up there too.

**Test.** `UmaDbTest.anUnconditionalAppendFromBeforeFormatFourIsKnownUnderAnotherTrace` was an expected failure.
`onlyOneOfTwoAttemptsNeedHaveATrace` was written with the fix. `RandomTraffic` checks the listing.

**Cost.** Each such append costs a seek in the index, not measured. It is a fresh read until a minute after the node
first served one in format 5. Equal events with the same UUIDs, another condition and another trace pass for a resend of
one from before format 5.

**Still open.** The log has no events of a declined append, so one that was declined under an earlier key is known only
by its first trace. Going by the UUID alone would decline every later request with it. Two attempts that overlap during
an upgrade can get different keys.
