# A node that had not followed a vouch turned callers of the new history away for good

**Found by** an independent check of vouches, on real processes.

**How it showed.** After a true vouch, a voter that was cut off answered 422 to a reader and an append that named the new history. A sound read
replica did so for up to 1.3 s, until it had followed. That closes an `EventSource`, and tells the caller to drop its positions.

**Cause.** Another history was only refused while the node was not ready. A node that has lost its leader stays ready.

**Fix.** A node with no leader refuses every history that is not an ancestor of its own. The voters of a vouch have left their leader, so a node that
is left behind has none.

Not taken: confirming a fresh head before each such answer. The check runs on the event loop for every protocol, and cannot wait. Refusing the first call while
the head is fetched would give 503 where the documents promise 422.

**Test.** `HttpAppendTest.butANodeWithNoLeaderOnlyRefusesOneThatMayBeLaterThanItsOwn` and `HttpReadTest.norByOneThatHasNoLeaderAndMayHaveMissedAVouch`,
both seen to fail.

**Cost.** A caller at the wrong cluster learns of it only once that has a leader.

**Left,** and seen once by an independent check of the fix. It has no test. A node that was paused through the whole vouch believes in its old leader until its timer fires, and may answer 422 in that moment.
