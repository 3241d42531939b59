# A worker ran two messages of one key at once (WRONG10)

**Found by** an independent check of the Java client. After a change of leader, a refund was handled while the sale's handler still ran.

**Cause.** Only the leader's leases kept the order, and they end with the leader, or with `ackWithin`. All three clients had it.

**Fix.** Each worker tracks the positions and order keys of its running handlers. Positions alone were the first idea, but another worker
may settle the copy of the sale, and the refund then comes to this one. So an answer names the consumer's `orderBy`.

A message with a busy key waits 100 ms, and is then given back as unhandled for 500 ms. Holding it for longer would use up its time.
Giving it back at once would slow each handler that acknowledges by an append, whose successor can arrive before it has returned.

The first fix kept keys busy for as long as the handler ran. An independent check of it found that a handler that hangs then kept its message
from being tried again or parked, for good. Failing each copy would count attempts that no handler saw, and park the key's later messages too.
So a handler loses its keys after twice `ackWithin`, and at least 15 s.

**What is left.** A handler that comes back after that can overlap with a later one. Two processes can still overlap on a key after a change of leader. Their appends cannot, because of the receipts.

**Test.** `WorkersTest`, for all three clients. **Cost.** A worker of an ordered consumer reads every event's tags. Three fields in the answer.
