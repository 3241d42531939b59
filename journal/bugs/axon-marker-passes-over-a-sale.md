# A stored Axon marker passed over a sale after a restore (WRONG7)

**Found by** reading. **Cause.** A marker was a bare number.

**Fix.** `KestrelConsistencyMarker` has the history and the term, as a token does. `MarkerCheck` rejects one whose position the cluster has not kept, as a conflict, so Axon sources
again. It ties the append to the history that it checked. A bound of markers of two histories rests on both. A plain marker is held to [the rule for bare positions](bare-position-of-a-lost-history.md).

Remembering plain markers by identity was weighed. It would keep Axon's `equals`, but not survive storage, which is the case that matters.

**Test.** `EngineTest.aMarkerBeyondTheForkPointPassesOverNoSale`, seen to fail before.

**Cost.** Axon's marker equals no subclass, so one test of Axon's suite is given plain markers with our positions. A marker that the client has not seen takes one more read.

**What remains.** `marker.position()` is a final class of Axon's, so sourcing from a stored one is not checked.
