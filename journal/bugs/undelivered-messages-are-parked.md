# Messages that no handler saw were parked (WRONG9)

**Found by** independent checks of consumers and of the clients: in a rolling restart, on a lagging replica, beside costly
consumers, and when an asyncio worker was cancelled. A new leader also forgot a nack's delay.

**Cause.** The leader counted an attempt from the moment that it dealt a lease, whether or not the call was still there, or its
node could read the events. A delay was only in the leader's memory.

**Fix.** A lease is an offer until the node confirms that it has sent the message. An offer that runs out costs nothing.

| Option | Verdict |
|---|---|
| The node confirms, waits for the answer, and then sends | A round trip more for each receive. If that answer is lost, the attempt is counted and the message not sent. |
| The node sends its head with the call, and the leader deals nothing beyond it | A waiting call's head is always too old for a live message, which would wait for the next call, up to 250 ms. |
| **The node sends, and then confirms without waiting** | Chosen. A lost confirmation errs towards one attempt too few. |

- An offer lasts a second longer than `ackWithin`. A node that has taken over a second renews it first, and drops what has gone to others.
- A node waits 500 ms for its own log, hands on what it has, and gives back the rest. All or nothing would starve a node that always lags by a second.
- A shutdown waits for the question that a receive has put to the leader. The leader deals nothing to a call whose deadline has passed.
- After 50 ms of a turn, consumers whose last search was slow wait for the next turn.
- A page of open messages keeps each delay, with the writer's clock, from entry format 5. The log's own time would not do, since it
  stands still on an idle log. A clock that is behind can only make the delay begin again; one that is ahead shortens it. An independent check saw one fast voter drop a delay so, and it is now the voters' clock
  (`LeaderClockTest.aNacksDelayOutlasts…`, which fails with the leader's own). A leader that has only just booted may not have compared its own yet.
- Python receives on a thread or task of its own, so neither Ctrl-C nor a cancellation cuts an answer off. It gives that back.
- Java gives a receive all of its time. Its worker gives back each message that has waited 250 ms for a thread, and fetches none ahead if
  there is only one attempt. The fixed timers of Python and TypeScript were mended together with those of reads.
- A lowered `maxAttempts` parks the messages that have failed that often. Before, they were delivered once more.
- A receive gave each question to the leader the call's whole timeout anew, and so could answer after its deadline. It keeps the deadline.

**An answer that is lost between node and worker** still cost an attempt, since the node cannot tell that from a crash. So the worker
confirms in the node's place (`Confirm`), if its receive says that it will. All three clients do.

| Option | Verdict |
|---|---|
| The handler begins, and the confirmation follows | A message that crashes at once would never be counted or parked. |
| The handler begins also if the confirmation gets no answer | After a long wait it could begin behind later messages of its key. Only the plain `receive` does so, which promises no order of handlers. |
| **A worker begins on the answer, and otherwise gives the messages back** | Chosen. It costs a round trip for each answer with messages. Not measured. |

`WorkerFaultsTest.aMessageThatIsLostOnItsWayCostsNoAttempt` failed for each client without it.

**What is left.** If the confirmation arrives, and its answer and the giving back are both lost, an attempt is counted. No further message
can rule that out. A worker's last attempt is then [made again](a-crashing-message-parks-its-neighbours.md). A caller over HTTP or
gRPC that does not confirm is counted as before (`RunningHandlersTest.aLostAnswerCosts…`, expected to fail). Its lost answer and its crash
look the same, so not counting the one would never park the other.

**Tests.** `DeliveryTest` runs the dispatcher against a model, with dying and lagging nodes, lost confirmations and changes of leader.
Also `ConsumerHandOverTest`, and `check_workers.py` under `WorkersTest`.

**Cost.** One more peer call for each answer with messages, which nobody waits for. Not measured. A node of protocol 4 on either side counts as before.

An answer that takes longer than `ackWithin` would now never count, and two workers could keep ending each other's receipts. So the second
that an offer is given for its way doubles with each that runs out (`DeliveryTest.anAnswerThatTakesLongerThanAckWithinArrivesInTheEnd`).

**Seen to fail,** with these taken out, several at once:

| Taken out | Fails |
|---|---|
| Offers | `DeliveryTest.timeSpentInANodeIsNotTheWorkers`, and two of `ConsumerHandOverTest` |
| Taking back what was confirmed too late; a stored delay | One of `ConsumerHandOverTest` each |
| Parking at a lowered limit | `DeliveryTest.aMessageThatHasFailedAsOftenAsALoweredLimitIsParked` |
| The receive's deadline; the wait at shutdown | One of `ConsumerCallsTest` each |
| Costly consumers' turns | `DealerTurnTest`, which tests the rule, and not how the dealer times a step |
| Java's giving back; its fetching none ahead | One of `FetchingAheadTest` each |
| Python's giving back at Ctrl-C | `check_workers.py`, with threads and with asyncio |
