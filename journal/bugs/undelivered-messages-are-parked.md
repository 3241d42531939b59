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
  stands still on an idle log. A clock that is behind can only make the delay begin again; one that is ahead shortens it.
- Python receives on a thread or task of its own, so neither Ctrl-C nor a cancellation cuts an answer off. It gives that back.
- Java gives a receive all of its time. Its worker gives back each message that has waited 250 ms for a thread, and fetches none ahead if
  there is only one attempt. The fixed timers of Python and TypeScript were mended together with those of reads.
- A lowered `maxAttempts` parks the messages that have failed that often. Before, they were delivered once more.
- A receive gave each question to the leader the call's whole timeout anew, and so could answer after its deadline. It keeps the deadline.

**What is left.** An answer that is lost between the node and the worker costs an attempt: it cannot be told from a worker's crash.

**Tests.** `DeliveryTest` runs the dispatcher against a model, with dying and lagging nodes, lost confirmations and changes of leader.
Also `ConsumerHandOverTest`, and `check_workers.py` under `WorkersTest`.

**Cost.** One more peer call for each answer with messages, which nobody waits for. Not measured. A node of protocol 4 on either side counts as before.
