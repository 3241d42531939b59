# The simulation of the append path

**The problem.** The path was about to be rebuilt, and its only judge was the fault run: minutes a round, on real processes, with no way to repeat a failure.

## What runs

`AppendPathSimulationTest` wires `Appends` as a node does, for one, three or five voters and perhaps a read replica. It knows no class behind `Appends`, and no message's
format. So it judged the old path and the rebuilt one unchanged.

| Real | A model |
|---|---|
| Fronts, witnesses, polls, the serial step, turns, follow-ups, the guard on rules | Raft: one committed log, leaders that learn late of their end, entries that are lost or kept, failed hand-overs |
| The sequencer, batches, the applied log, readiness, deadlines, cold look-ups, the memory account | The network: delayed, lost, repeated and reordered calls, and partitions in one direction |
| Each node's own index, which never leaves memory | Its disk: cold names, slow and busy reads, one index that overlooks tags and keys, audits |
| The bytes of every call between nodes | Threads and pools, the gateway, and the clients |

The fault run's checker judges each seed. It is also told when each batch committed, as if a reader had seen it at once, so no later answer may rest on a shorter log.
Once the faults end, every call must settle, every follow-up end, and every node's account return to zero. No index may be accused unless one is wrong, and no leader may go on
with its own alone unless another voter has been unable. If a wrong index has rightly gone on alone, that seed is excused, which is about one in a hundred.

It has no consumers or receipts, no changes of membership, no wrong clocks, no gateway's gate for crowds, and no data races.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| The seams | An ambient clock; rewritten byte code; passed in | `NodeEnvironment` and `Peers`. A node has one implementation of each, and `LayeringTest` keeps the machine's own out. |
| A step that waits | Run the next steps on top of its stack; park it | Nesting was tried first. A waiter for room then sat on top of the thread that would make room, and the stack overflowed. Now it parks a virtual thread, and only one ever runs. |
| Where can a thread lose its core? | Between steps; at any call on its surroundings | At any, unless a method on its stack takes a lock, which `HeldLocks` reads from the class files. |
| The index | RocksDB; a model; the real one with no files | The last. A seed takes about a sixth of a second. |
| A repeated request | Both copies answer; the caller's call fails | The second. A connection repeats nothing, and with two answers a true Refused would look false. |
| The suite's seeds | Fresh; fixed | Fixed, so that it cannot fail only now and then. Any change to the path deals them anew anyway. |

## Wrong guesses

- **That random faults would meet an ended epoch's verdict.** With `Epoch.hasEnded` gutted, 300 seeds found nothing, also with preemption, and with faults timed to a batch in
  flight. It needs a straggler, a held applier and a round with no batch, all within 20 ms. With that scene (`STRAGGLER`) it shows in every second seed.
- **That a wrong index would try every route.** It is audited at its first lie, so a bug in the check of notes showed in none of 150 seeds. The fault now sells a seat first, and
  aims the rival at the wrong node.

Each bug in `PlantedInSimulationTest` has its fault, and showed in between one seed in 1 and one in 23. The test allows 400.
