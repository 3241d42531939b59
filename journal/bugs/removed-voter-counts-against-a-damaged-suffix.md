# A removed voter counted against a damaged suffix

**Found by** reading the fix of [HANG2](HANG2-one-flipped-bit.md).

**How it showed.** A voter had a hole in its log, one voter lagged, and the third did not answer. A removed voter still
called. The first then gave up all that followed the hole, and counted as having lost data.

**Cause.** A repair asks every voter that calls, and each that lacked the entry counted towards a majority.

**Fix.** A caller that the node's own log does not name counts only if it has committed past that entry, or has one of a
later term. Either shows by itself that the entry never committed.

**Test.** `LogRepairerTest.aRemovedVoterThatStillCallsIsNoReasonToGiveUpTheRest`, seen to fail without the fix.
