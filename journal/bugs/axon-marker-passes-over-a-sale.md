# A stored Axon marker passed over a sale after a restore (WRONG7)

**Found by** reading. **Cause.** A marker was a bare number.

**Fix.** `KestrelConsistencyMarker` has the history and the term, as a token does. `MarkerCheck` rejects one whose position the cluster has not kept, as a conflict, so Axon sources
again. It ties the append to the history that it checked. A bound of markers of two histories rests on both. A plain marker is held to [the rule for bare positions](bare-position-of-a-lost-history.md).

Remembering plain markers by identity was weighed. It would keep Axon's `equals`, but not survive storage, which is the case that matters.

**Test.** `EngineTest.aMarkerBeyondTheForkPointPassesOverNoSale`, seen to fail before.

**Cost.** Axon's marker equals no subclass, so one test of Axon's suite is given plain markers with our positions. A marker that the client has not seen takes one more read.

**What remains.** `marker.position()` is a final class of Axon's, so sourcing from a stored one is not checked.

**A lower bound forgot a lost marker,** as an independent check of the connectors found. Of two markers of one history it kept only the lower, so a transfer spent a deposit that a restore had lost. A bound now keeps the furthest
position of each history, and the check looks at those, also if the bound is 0. `EngineTest.aLowerBoundRestsOnTheFurtherMarkerToo` failed before. A bound with a plain marker can still be plain, since Axon's own class decides
that when it is asked. The engine gives out no plain marker.
