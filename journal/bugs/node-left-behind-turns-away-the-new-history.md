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

## After a pause

An independent check of the fix saw a voter answer 422 just after it woke from a pause that spanned the vouch. Its election timer leaves a pause out, so it still had its
old leader. Timing the leader by the real clock would not do, since heartbeats from before the vouch wait in its sockets.

`PauseWatch` notices that the process stood still for over a second, also before its own thread has run again. Until a fresh head that was asked for afterwards
has come, the node answers as one with no leader. That covers read replicas too.

On real processes, 28 of 40 reads that waited for a paused voter got 422 before, and none after.
`HttpAppendTest.soDoesOneThatHasJustWokenAndStillBelievesInItsLeader` was seen to fail, and `PauseWatchTest` has the timing. It costs one question to the leader after each
pause, and a caller at the wrong cluster gets 503 for that long. A suspended machine whose monotonic clock stands still shows no pause.
