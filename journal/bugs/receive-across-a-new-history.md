# A waiting `receive` could hand out messages of another history

**Found by** [an independent check of the later changes](../check-of-the-later-changes.md), by reading. It was not seen on real processes.

**Cause.** A `receive` checked the node's history only as it began, and may then wait for a long time. A node that enters another history
meanwhile, as after an accepted loss, would send that one's messages. But the answer's headers and cursors were those of the history in which the
call began, and so is the lineage by which the Java client reads it. Reads and subscriptions already check again after they have waited.

**Fix.** The history is checked again before messages are handed over. If it has changed they are given back, which costs no attempt, and the call is Refused.

**Test.** `ConsumerCallsTest.messagesOfAHistoryThatWasEnteredDuringTheWaitAreGivenBack` was seen to fail.
