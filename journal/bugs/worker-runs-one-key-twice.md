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

That let later messages run beside a handler that hangs. And two processes could still overlap after a change of leader.

| Option | Verdict |
|---|---|
| Leases in the log | A commit for each receive, and a dead worker's messages would wait all of `ackWithin` after each election. |
| Receipts that outlive their leader | One that a loading leader has declined could pass later. |
| Interrupting a handler that hangs | Impossible for Python's threads and in TypeScript, and it closes a Java handler's files. |
| **Workers have names, and list their handlers every second. The log has the names of the busy ones.** | Chosen (`RunningHandlers`). |

A new leader deals nothing until it has heard those, or for 15 s. A handler that outlasts its message keeps its keys against every other
message. Its own message is still tried again and parked, which keeps the earlier fix. At first it kept its keys even then. But parking is
promised to let later messages go, so now it does (`parkingLetsLaterMessagesGoBesideAHandlerThatHangs`).

That costs availability: a handler that never ends holds up its keys until its process is restarted, if another attempt has succeeded. An ordered consumer
resumes up to a second later after an election, or 15 s if a busy worker has died too. Each worker makes a call a second.
Two tests of `WorkerFaultsTest` failed for each client without it. `RunningHandlersTest` is the seeded one.

**What is left.** A worker that is frozen or cut off for 15 s cannot be told from a dead one. Its appends cannot overlap, because of the receipts.
A handler whose message is parked can overlap with later ones, unless the consumer is strict. If that message is then discarded, a new leader
takes it for acknowledged, and gives the handler its keys again.

**Test.** `WorkersTest`, for all three clients. **Cost.** A worker of an ordered consumer reads every event's tags. Three fields in the answer.

**Handlers that hang used up a worker's places.** An independent check of the clients found that four such messages, with four attempts
each, stopped a worker for good. So up to 256 that are passed over give up their places, and Java's `problem()` says when all hang.
A `concurrency` of 1 stays strict, since such a handler may not be safe to run twice at once.
`WorkerFaultsTest.handlersThatHangGiveUpTheirPlaces` shows it.

**An independent check of these fixes** found two more things. An append with the receipt ended its handler, so the key's next message
began elsewhere while it still ran. Now only the worker's `ack` does, which costs each message on a busy key a round trip more
(`RunningHandlersTest`, seen to fail). And confirmations used up a token's rate, so they are free
(`ScopesTest.aWorkersConfirmationsSpendNoneOfItsRate`, seen to fail).

**Two expected failures** in `RunningHandlersTest` show what is left.

| Overlap | Why it stays |
|---|---|
| After 15 s of silence | A frozen worker and a dead one send the same. Waiting for either stops the key at each crash, and a frozen handler cannot be stopped from outside. |
| After parking | The contract says that parking lets later messages go. `strict` is the other choice. |

**A delayed list freed a running handler's key.** It was suspected for a new leader, and an independent check showed it with no election: a paused follower passed on an old, empty
list, after the handler had appended with its receipt. Numbering the lists would not help a new leader, which knows no number. So each answer has a serial, which the worker's next
list echoes, and a list shows a handler's absence only if it echoes an answer from this leader that knew of it. `aListThatWasDelayedFreesNoKeyButANewOneDoes` fails in both
cases if the echo is ignored. It costs a field in both protocols, and a second more after each election. A worker that echoes nothing is awaited for all 15 s.

**Seen to fail.** `WorkersTest` fails for each client without its busy keys, and `handlersThatHangGiveUpTheirPlaces` without the extra places.
`aJavaHandlerThatHangsIsPassedOver` fails if keys never expire.

`WorkersTest` fails in all three clients when no key counts as busy.

**Under a leader of `d09e3105`, `confirm` calls no receipt stale,** as an independent check of upgrades found. That leader can judge a receipt only by settling it, and a
refusal would stop every worker that confirms until it is replaced. Our clients do not confirm what it deals. `ConfirmDuringUpgradeTest` is expected to fail.

**A full disk made live workers seem silent,** as an independent check of the clients found: their confirmations were refused before they reached the dealer. Its timers now rest
while the leader has no room or is not ready. `WorkerOnAFullDiskTest` was seen to fail. A refusal by the worker's own node still counts as silence.

**That is open.** Thousands of waiting receives filled a node of 64 MB, which then refused a worker's confirmations for over 30 s, and the next message went out
(`consumer-overloaded-node-takes-a-live-worker-for-dead`). Callers that came in bursts mostly left it a gap. No fix was built. Admitting every confirmation would let a client take any amount of memory.
Resting the timers while the leader sheds would not cover a follower's refusals, and would keep a dead worker's keys through any overload. The one to try is a
small reserve of memory for confirmations.

Parking and overload have since been fixed, and the rest is among the assumptions: see [FIX6](FIX6-handlers-of-one-key-overlap.md).
