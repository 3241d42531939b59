# After a false vouch, a client's old `after` sold a seat twice

**Found by** an independent check of the admitted limits (`known-false-vouch-lets-a-clients-old-after-sell-twice`).

**How it showed.** The vouched log had an uncommitted order at positions 2 to 4, which the lost history had given to other events. Clients that had read
head 4 there carried on, and their conditions passed over that order.

**Cause.** Between `sharedThrough` and the fork point a client took the operator's word. [No disk can tell](false-vouch-misses-a-reader.md) the true case from the false one.

**Fix.** The client brings the proof. Every gRPC answer with a position has `applied_term`, the term of a committed entry at or after it. The status lists, for each
term beyond `sharedThrough`, how far its entries reach. If the client's term reaches its position, both logs are that leader's up to there. After a true vouch that always
holds, since the base has every committed entry.

| Option, weighed by argument | Verdict |
|---|---|
| Stop every client beyond `sharedThrough` | It stops sound ones after a true vouch under load. |
| Lower such an `after` to `sharedThrough` | A payment would conflict with its own hold. |
| Compare an event, as subscriptions do | A read with no match has none, and a scoped token may not read its neighbours. |
| The node's current term | Voters that die milliseconds apart begin an election, which would stop sound clients. |
| Accept any term up to the fork point's | The first design. It is wrong in Raft's figure 8: an entry of term 2, committed in term 4, beside a base of term 3. |
| A hash in each answer | Exact too, but 16 bytes in each message, and a new call to check it. |
| **The applied term, and each term's end** | Chosen. Exact, and sent once a term on an Exchange stream. |

A node works the list out from its own log, so no file changes. Its status is not ready until its disk has the log up to the fork point.

**Tests.** Two scenarios of `HistoryScenarios`, in every client: `aFalseVouchStopsASubscription…` and, for the other direction, `aSubscriptionCrossesATrueVouch…`. Also `AppliedTermsTest`.

**Cost.** Two or three bytes an answer. A client whose last position came from a node of the previous release has no proof, and stops if that lies beyond `sharedThrough`.
Clients of the previous release still take the operator's word.

**With the fix taken out.** `aFalseVouchStopsASubscription…` fails in each of the three clients when it ignores the terms.
