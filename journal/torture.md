# How the promises are checked

**The problem.** A store for money needs evidence that faults never change an answer, from a run that anyone can repeat
with a JDK and no root.

## Judging a history

| Option | Why not, or why |
|---|---|
| Search for a linearisation, as Knossos and Porcupine do | Exponential in concurrent calls, and a storm has hundreds. |
| Audit only the ticket rules in the final log | Blind to wrong reads, false conflicts and a Refused that was applied. |
| **Judge every answer against the final log** | The store names its own order, and committed events never change. With every event unique, each check is a look-up. |

"What was acknowledged before this call began?" is answered exactly, from the earliest acknowledgement of each position.
The history is streamed from disk, and only the log is held in memory, as digests and postings.

Two things in the load exist only to give a check teeth. Half of the refused requests are dropped, since a resend would
hide a Refused that was applied. And odd conditions tolerate about as many events as match already, since otherwise a
count that is off by one changes no answer.

## Judging limits and rules

A balance at a position is a count in the final log, so limits are judged exactly. Rules are harder, because a change takes no
position and the log that clients read does not show it.

| Option | Why not, or why |
|---|---|
| Read the changes from the nodes' files | The checker would share the store's format, and believe what the store says that it did. |
| Change rules only while the load pauses | A rule that applies late is wrong only for the appends that are in flight. |
| **Bound each change's place from outside** | It follows all that was known before it was sent. It precedes all that was sent after its answer, and all after the position in that answer. Between those, either version will do. |

A Declined that is marked as a repeat has no call of its own that must have been true, and the first answer may have been lost.
So all answers for a key are gathered first: they must agree, and some call with that key that was not Refused must explain them.

Four mistakes were made by hand in the real sequencer, each for one round of 24 s at 400 appends a second, with delays, slow disks and kills.

| Mistake | Caught by |
|---|---|
| A Declined by a limit or rule does not close its key | `DECLINED_IS_FINAL` 378 times, `FRESH_IS_FRESH` 89, `CONFLICT_IS_FINAL` once |
| A rule applies only once the index has it | `WITHIN_RULES` 3 times, `DECLINED_IS_TRUE` 5 |
| A balance leaves out the window | `WITHIN_LIMITS` 12 times, `WITHIN_RULES` 4, `DECLINED_IS_TRUE` 73 |
| The window overlooks closed keys | `DECLINED_IS_FINAL` 47 times, `KEY_LOOK_UPS_ARE_RIGHT` 8, `FRESH_IS_FRESH` 9 |

The second is the nearest to slipping through, since it is wrong for only milliseconds after each change. `PlantedBugTest` keeps
coarser forms of the first three, which show within its three seconds.

## Losing power without root

| Option | Why not, or why |
|---|---|
| SIGKILL alone | The page cache survives it, so a store that never syncs would pass. |
| dm-flakey, FUSE, LD_PRELOAD | They need root, or a C compiler. They would see RocksDB's writes, which ours does not. |
| A file system that holds unsynced writes in the node's memory | A plain kill would then lose them too, and "killed, restarted, then lost power" could not happen. |
| **A file system that writes through, and keeps undo records on disk** | The harness undoes them from outside, after the kill. Unsynced data outlives the process, as it really does. |

Its syncs are bookkeeping and a random pause of up to 2 ms. Disks are slowed just before a power cut, so that there is
more to lose.

## The network

iptables needs root, so a TCP proxy stands before each peer port, and tells senders apart by their loopback address.
A cut holds bytes, and also the news that a connection closed. A one-way cut is harsher than a real one, where TCP
would soon stall both ways.

## Wrong guesses

One check was wrong as first written, and was replaced.

- **"A Conflict was decided in a log that reaches the position it names."** A Conflict that is held for its turn names a
  newer event, and meanwhile another request may take its key, which a conflict leaves free. That is now allowed only
  if the clause was broken before the key was taken, and no answer had shown the key's position when the attempt began.
  That second half now applies to every Conflict, whatever position it names.

One replacement was taken back. Pinned to two busy cores, a node's status took 7 to 10 s, so for a while a node was not
charged for the time that the kernel says it waited for a core, and the test suite's runs were given a third to a half of
their load. But a node whose own threads fill its cores waits for them too. The wait is now only named in the complaint,
and the loads are what they were.

The first planted "acknowledgement before sync" simply never synced. The store noticed the loss at its next start and
stopped, as it should, so the run failed for want of healing and not for lost data. The bug now also removes what
lets the store notice. That came to include a voter's floor: on two cores the power failed before the first segment was full, so
the whole log was lost, and voters that had promised a floor rightly elected nobody (seeds 216426652 and 708446270). The
test's first fault now also waits for 100 acknowledged appends, so that a slow machine has something to lose.

A run used to pass however little of its load it had offered. It must now start a quarter of the errands that were due. Half
would be too near to sound runs: one at 120,000 a second started 58%, and a short round on two cores that was mostly an outage 65%.
Counting only those held back would not do, since a backlog of them is skipped as soon as it is let go.

The planted fresh read that does not wait for its head went uncaught on seeds 907738132 and 180386351: a delayed link
slows the leader's answer as much as its entries, so the follower was seldom behind. The run lacked a fault, and now has
it: one follower's disk stalls while its links stay fast.

## The suite on two cores

Running the process tests' own JVM without its optimising compiler gained nothing that two machines could tell apart (`HealingTest` 445 s against 493 s,
`ReadReplicaTest` 183 s against 182 s), so it is not done. An archive of classes took a node's start from 2.1 to 1.5 s of processor time in one trial. It needs the tests' classes in a jar, and is not built.

Seed 658578014 of `ShortTortureTest`, without that compiler and on two cores that other work shared, had 15 late answers. The load began at 8.8 s and the log had 500 events
at 11.8 s, yet the clients noted no answer of a voter, on any route, before 13 s. The first HTTP answers of all three voters were noted together at 16.6 s, one of them for an append that was
stamped at 10.2 s. That points to the run's own process loading classes, and not to the nodes, but no profile has confirmed it. The next step is to use each route once before the load begins.
Seed 592781303, with that compiler and two cores to itself, had 5 late answers, all within the first ten seconds of its load.

## Editions

A failure is recorded by its seed, but each new fault or call changes what a seed draws. A seed that had failed could then pass only because it no longer
did the same thing. So the run has editions (`--edition`). What is new goes into the latest, and draws no random number in an earlier one.

*A mistake.* `v2` once gained a fault after its seeds had been recorded. That was undone, and the fault went into `v3`; see [the runs](fault-runs.md).
