# Reads by time

**The problem.** No call took a time. An independent trial of the product, as a ticketing company's support, bisected the log by hand: 37 reads for five minutes of it.

**The choice.** A selection has a range of time, which the node turns into positions before it does anything else (`TimeSearch`). All that follows is the old read, with its
guards. Nothing new is stored, so every old log and index answers.

| Option | Why not |
|---|---|
| A call that gives the position of a time | Two calls have two heads, every client repeats the logic, and a scoped token learns about all events. |
| An index of times | New bytes, which the previous release cannot read, and a rebuild. Bisection takes 35 small reads among 30 billion events. |
| Bisecting the entries' headers alone | An imported batch has many timestamps. And a batch of control records is a millisecond later than the one before, so an imported event can be older than the batch before it. A batch's time is only an upper bound, and is used as one. |

**An append's time is its last event's.** The events of an imported append may differ. The first plan was the first event's time, but a block says where an append ends and not where it begins,
and a read that carries on from the middle of an append must get the same answer. With the last event's, "is this position before the time" is a local question, and monotone.

**Small replicas.** A plain bisection would fetch a stretch of 256 KiB for each of its first probes. The waypoints have their batches' times, so they name the stretch with no fetch, and a time after
the local start needs none. A stream waits for that fetch outside its turn, as for any other.

**Subscriptions.** `since` may lie in the future, so it cannot be turned into a position once, at the start. The subscription searches at each wake-up until the log has such an append,
and gets no shortcut from the hub until then. Its cursor may lie before the time, so clients send both whenever they reconnect.

**Fractions of a millisecond** are rounded up at both ends. That is exact, since timestamps are whole.

**The previous release** answers the new fields with Invalid on each path: the two fast parsers leave an unknown field to the full one. So in a mixed cluster such a read fails or not by the node that it meets.

Tests: `AgainstPlainScanTest`, `ReadsByTimeTest`, `KeepLocalTest`, `ReadScenarios` and `PreviousReleaseTest`.
