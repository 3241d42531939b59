# FIX6. Handlers of one key overlapped although their worker was alive

**Found by** an independent check of consumers, and the second case by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A refund ran beside the hung handler of a sale that was parked or discarded. | Parking ended the leader's record of the handler, on purpose. | Only the worker ends it. That removed code. |
| A worker came back after 15 s of silence, and new messages still ran beside its handler. | The leader took on unknown handlers only just after an election. | It takes them from any worker that it does not count as busy. |
| A crowd of waiting receives filled a node, which refused 33 of a worker's 35 confirmations. | They shared memory and shedding with all other calls. So did gRPC's status, without which two of the clients use no node. | `VitalCalls` have a reserve and are never shed. A confirmation that fails even so is reported to the leader, and every worker's 15 s begin anew. |

A busy worker's ended lease is still ignored. Its acknowledgement often overtakes its list, and the key would wait a second each time.

## The options for an overload

| Option | Verdict |
|---|---|
| Keep room for a worker from its `receive` on | It may confirm on another connection or node. A request is also charged before its worker's name is read. |
| Only a reserve | It is finite, a new connection needs room too, and the hops to the leader can fail. |
| Only the report | Any lasting overload would keep a dead worker's keys, and stop an ordered consumer after an election. |
| **Both** | Chosen. The reserve makes refusals rare, and the report makes them safe. |
| Let each report stop the clock for two seconds | A worker whose calls fail only every ten seconds would still be taken for dead. |

The report names no worker, since a call that was refused has not been read. It names the types that the call's token reads, and counts only
in the consumers that this token may work for, whose messages it could hold anyway. At first it counted in all, which
[an independent check](../check-of-consumers.md) found. A node that is not ready reports nothing, and nor does any before entry format 6,
whose leader may not know the report.

The clients needed no change. Those for Python and TypeScript leave a node at its first refusal, and Java's after 750 ms.

**Cost.** The reserve is an eighth of the memory account, beside it: 4% of the heap, and only while it is used. A handler that hangs holds its keys until its process ends.

## What no store can fix

**A silent worker.** Take two runs in which a worker sends nothing from some moment on. In one it has died, and in the other it is frozen and will wake.
The leader cannot tell them apart, so it acts the same in both. If it waits, every crash stops a key for good. If it goes on, the frozen handler
wakes beside the next one. So only the resource can refuse the late write: the store by the receipt, and another system by the message's cursor.

**A worker that does not confirm.** An answer that is lost, and one that crashes its worker, both end in silence. If neither counted as an attempt, such a message
would never be parked. So an attempt is a message that was handed on. Nothing is lost: it comes again, or is parked and listed.

The design's words were "handlers of one key never overlap". That is too strong, since a message whose time is up is tried again beside its own
handler. The guide promises it for two messages.

## Tests

| Test | Seen to fail without |
|---|---|
| `RunningHandlersTest`, whose simulation no longer excuses parked messages | The first two fixes |
| `OverloadedWorkersTest`, with all three clients on a full read replica | The reserve and the report |
| `VitalCallsTest`, in both protocols | The same |

`WorkerFaultsTest` had a test that parking lets later messages go. It now requires the opposite, of all three clients.
