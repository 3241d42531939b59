# A payment could pass its own hold, in the Java client's queue

**Found by** [an independent check of the work on speed](../check-of-speed.md), before any release had it.

**How it showed.** With a crowd in the client's queue, an append started ahead of an earlier one on the same tag. An append gets its place
in the order when it starts, so the store would have judged the two the wrong way round, against the promise in `docs/client.md`.

**Cause.** A call may pass a crowd if it shares no tag with one that waits. Each review forgot the tags of the rank whose turn it was,
though some of that rank still waited. That had been harmless while every newcomer joined the next rank.

**Fix.** One test says whether a rank is served, for passing and for forgetting: it has no task left.

**Tests.** `ConcurrencyLimitTest.whoeverPassesACrowdStaysBehindEarlierCallsOnItsOwnTag` and `callsThatShareATagStartInTheirOrderWhateverTheMix`.
Both failed before.
