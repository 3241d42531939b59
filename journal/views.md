# Read views

## The problem

Applications build read views from the log, and had only a subscription. A newcomer's view in PostgreSQL took 55 lines for a lock, a checkpoint,
fencing, the history id and retries, and still had no partitions, rebuild or lag. [The guide](../docs/views.md) says what there is now.

## Decisions

Except for the shared subscription, these were settled by argument and by fault tests, not by measurement.

**Safety rests on one row.** Each transaction locks its partition's checkpoint, checks the owner, history and position, runs the handler, and moves the
checkpoint last. Comparing the position also settles a commit whose answer was lost. An epoch number would add nothing to that, so there is none.
Moving the checkpoint first would save a round trip, but PostgreSQL answers the commit of a doomed transaction with a silent rollback, so a handler
that swallowed an error would pass for done.

**Leases are rows, by the database's clock.** Every instance derives the same assignment from them, so there is no leader. Advisory locks held by a session
lost: a frozen process keeps its session, and H2 has none. Consumer groups in the store lost too: the fence has to be where the commit is.

**A successor ends a frozen instance's transactions.** Fencing stops the wrong write, but the frozen transaction keeps its row locks. Each transaction
therefore carries its instance's id as `application_name`, and live instances end those that have no lease. `idle_in_transaction_session_timeout` lost:
it does not cover a client that freezes while it sends a batch, and it would limit how long a healthy handler may think.

**An instance's partitions share a subscription.** The store cannot filter by a tag's hash, so whoever owns a partition receives the whole query. At first each partition
had a subscription of its own, which was simpler and lost by [measurement](#measured). Now they share one with a buffer of 8 MiB. A partition that stands
still for a second is left behind, opens its own when it moves again, and rejoins once it has caught up.

**Parking keeps order.** Later events with a parked event's tag are parked behind it. Otherwise a refund could overtake its sale.

**A switch holds the old version still.** Both versions follow a moving log, so the new one may never be seen ahead. The switch locks the old checkpoints, waits up to
a second for the new ones to pass them, and replaces the SQL views, in one transaction. Retiring the old version first lost: a crash just then leaves no live one.

**Lag is reported to the voters, and kept in memory.** Progress events in the log would need a writer's token and stay for ever. A node's own count of what it has
sent says nothing of what was committed, and vanishes with a dead subscriber.

## Wrong guesses

- The automatic switch trusted a status that was half a second old, and so a rebuild that had just parked an event went live. It now counts within its transaction.
- It also aimed at the present head, which no view reaches on a busy log. It now aims at the head of half a second before.
- Schema changes carried the instance's label, so a new version that took over a second to set up was ended as frozen, having no lease yet.
- Workers waited for a frozen instance's locks without limit. With a small pool they held every connection, and left none with which to end it.

## Measured

`./kestrel bench views --scale 0.1 --warm-up 15 --seconds 120`: 12,000 appends a second, and then a rebuild from 2.5 million events. The three nodes, the load,
PostgreSQL and both instances shared six cores of a busy machine. Every audit passed. The full scale has not been run.

| | Rebuild, events/s | Plain writes | Share (target 0.7) | Lag before the kill, median and p99 | `lagP99Ms` |
|---|---|---|---|---|---|
| A subscription for each partition | 57,861 | 201,231 | 0.29 | 19 and 93 ms | 4,252 |
| Shared | 150,775 | 238,868 | 0.63 | 15 and 51 ms | 4,383 |
| Shared, again, on a busier machine | 119,876 | 206,245 | 0.58 | 16 and 58 ms | 4,276 |

With a subscription each, the nodes spent 29 s of processor time reading the log four times; shared, 8 s. Runs of 30 s had hidden that, at shares of 0.65 and 0.53.
The target is still missed. The better rebuild used about 70 s of processor time against 42 s for plain writes, on those six cores: 36 against 30 in PostgreSQL,
8 in the new JVMs' compilers, 9 in the nodes and 4 in decoding. A filter by partition in the store would save half of the last two.
