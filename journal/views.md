# Read views

## The problem

Applications build read views from the log, and had only a subscription. A newcomer's view in PostgreSQL took 55 lines for a lock, a checkpoint,
fencing, the history id and retries, and still had no partitions, rebuild or lag. [The guide](../docs/views.md) says what there is now.

## Decisions

These were settled by argument and by fault tests. Only the last section has measurements.

**Safety rests on one row.** Each transaction locks its partition's checkpoint, checks the owner, history and position, runs the handler, and moves the
checkpoint last. Comparing the position also settles a commit whose answer was lost. An epoch number would add nothing to that, so there is none.
Moving the checkpoint first would save a round trip, but PostgreSQL answers the commit of a doomed transaction with a silent rollback, so a handler
that swallowed an error would pass for done.

**Leases are rows, by the database's clock.** Every instance derives the same assignment from them, so there is no leader. Advisory locks held by a session
lost: a frozen process keeps its session, and H2 has none. Consumer groups in the store lost too: the fence has to be where the commit is.

**A successor ends a frozen instance's transactions.** Fencing stops the wrong write, but the frozen transaction keeps its row locks. Each transaction
therefore carries its instance's id as `application_name`, and live instances end those that have no lease. `idle_in_transaction_session_timeout` lost:
it does not cover a client that freezes while it sends a batch, and it would limit how long a healthy handler may think.

**A subscription for each partition.** The store cannot filter by a tag's hash, so each partition receives the whole query and drops what is not its own. One feed for
each instance would save that traffic, but needs queues, and a stopped or lagging partition would hold up the others.

**Parking keeps order.** Later events with a parked event's tag are parked behind it. Otherwise a refund could overtake its sale.

**A switch holds the old version still.** Both versions follow a moving log, so the new one may never be seen ahead. The switch locks the old checkpoints, waits up to
a second for the new ones to pass them, and replaces the SQL views, in one transaction. Retiring the old version first lost: a crash just then leaves no live one.

**Lag is reported to the voters, and kept in memory.** Progress events in the log would need a writer's token and stay for ever. A node's own count of what it has
sent says nothing of what was committed, and vanishes with a dead subscriber.

## Wrong guesses

- The automatic switch trusted a status that was half a second old, and so a rebuild that had just parked an event went live. It now counts within its transaction.

## Measured
