# A sound reader got 422 just as its node became ready

**Found by** an independent check of server-sent events (`sse-sound-reader-gets-422-as-a-node-gets-ready`).

**How it showed.** After a true vouch, a few `EventSource`s from before the fork point were closed for good, while others with the same id were served.

**Cause.** `ResumePoint` saw a status that was not ready, and left the answer to the plain check of a history. That looked again, found the node ready, and knew nothing of ancestors.

**Fix.** One status decides. If it is not ready, the reader is told to retry.

**Test.** `HttpReadTest.aReaderIsNotRefusedForGoodByANodeThatGetsReadyJustAfterItsStatusWasTaken`, which gets 422 without the fix.

**Cost.** None.
