# Every vouch begins a history

## The problem

A plain vouch raised a process's standing inside its history. If the word was false, the cluster gave acknowledged
positions to other events under the same id, and no client, view or replica could tell. An expected failure in
`ProvenOldDiskTest` showed it. An accepted loss did change the id, but any voter that found itself the best log drew
one, so two voters that could not see each other could both begin a history on the word of the same third. And a new
id said nothing about its parent, so everything that pinned it had to be restarted or rebuilt.

The options were weighed by argument and in the simulation. Nothing here is on the commit path, and nothing was timed.

## Who judges a client

| Option | Why not |
|---|---|
| A pin carries "seen up to P", and each request is judged | An answer from the old history can raise P while such a request is in flight, so the client must switch in one step anyway. It would also put the judgement into every request. |
| A call that judges "history H, position P, reader or appender" | The same race, and the clients need the ancestors in the status in any case, to tell which cluster an address belongs to. |
| Publish the raw forks | Three clients, the views and Axon would each fold them: lowest fork point, weakest permission. |
| **Publish each ancestor with the fold already done** | Chosen. A client finds one record and compares one position. The pin stays an exact match, so a client of `2f8ca06c` stops, which is safe. |

An `EventSource` can run no code before it resumes, so for that the node judges, with the same `Ancestor.allowsReader`.

## Where the ancestors are kept

In the log they would reach replicas, backups and new voters by themselves. But a voter must know them before it takes
its first entry of the new history, and a restore keeps only batches. They never change, so they are in the `lineage`
file, which any node of the history can pass on. For the same reason `--parent-dead` cannot be given later.

## Who begins

| Option | Why not |
|---|---|
| The best log begins by itself, as before | Two can think that they are the best. |
| The command line surveys and instructs every voter | It often reaches only one of them, and the HTTP and gRPC calls would need the same logic again. |
| An id that is a hash of parent and base | Disks that go back to one snapshot twice would give two histories the same id. |
| The call waits for the history | The node restarts its runtime in the middle of it, and a voter that is only frozen for a second would be given up before the call returns. |
| **The node that is asked draws the id and hands it to the best log, which takes a pledge from a majority** | Chosen. Pledges are taken in the order of the ids, so of two commands one gets them all. |

A pledge is kept in memory, and only a command that is given ten seconds later takes it over. That is needed if the base
dies. The history that it began can then never commit, and has another id, since the id includes the base's boot.

A leader that cannot commit, beside a rebooted follower, is the usual case for a vouch. Its log grows until it has shut
down, so it fixes the base only then.

## Wrong guesses

- **That the base's last position is shared with the parent.** The base may end with entries that never committed, while
  the lost disks committed others there. After an accepted loss readers are therefore admitted only as far as the base
  knew its log to be committed. `ForkSimulation` has the first guess as a planted bug, and finds it. For a plain vouch
  the same rule would stop nearly every client after a power cut, since a checkpoint lags. There the operator's word is
  believed. A false word together with such an end can still mislead a reader; clients would have to carry a hash.
- **That every voter beyond the fork point can simply stop,** as after an accepted loss. A leader that dies under load
  often has an entry that nobody else got, and used to heal by itself. It now sets that aside and follows, if its seal
  proves that it saw none of it commit. Without a seal it cannot be told from the one right disk, and stops.
- **That only the vouched voters' seals matter.** Entering a history erases a floor, so a voter that was not needed for
  the majority would have lost its proof. Every running voter's floor is held against the base, and a voter that
  returns with a floor beyond a plain vouch's fork point stops.
- **That the base's own survey finds the best log.** `VouchTest` cuts one link, and twice a voter beyond that link had one
  more entry and was shut out. The first time that was put down to the test. The base now asks each willing voter for the
  best log that it reaches, and hands the command on if there is a better one.
- **That a client should count the positions that its caller passes as seen.** `torture --faults vouched_restart` then
  found 325 reads called invalid, all within about a second of four true vouches: the caller had a position of the new
  history from another client, before this one had moved its pin. The same call passed a moment later in any case, so a
  running client no longer judges them. One that was given an outdated history still does.

## The simulation

`ForkSimulation` runs the real survey, pledge, follow and fold code under crashes, reboots, emptied and rolled-back
disks, and concurrent commands, true and false. 3,000 seeds of 600 steps find nothing, and each of four planted bugs is
found. Its Raft is one election and one sale at a time. The full simulation keeps its vouch as trust within one history,
with no id to fence anyone, which asks more of the rejoin rules than a real cluster does.
