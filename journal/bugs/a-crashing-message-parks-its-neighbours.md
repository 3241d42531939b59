# A message that crashed its workers had their other messages parked too

All that a dead worker holds times out together, and went out again together, oldest first. So they died together until
all were parked. In the simulation one such message parked its 15 neighbours, and some that came later.

| Option | Verdict |
|---|---|
| A message that has timed out gets an answer to itself | Not enough: a worker asks again at once, and the leader does not know which calls come from one process. |
| Only one such message is out at a time | 100 messages that hang would take 100 × 3 × 30 s to park, and hold up any other that timed out. |
| The workers run retries one by one | Three clients to change, and nothing for HTTP. |
| **Both of the first two, but a turn ends after `ackWithin / (waiting + 1)`** | Chosen (`ReadyMessages`). Those that are spared leave, so the next round's turns are longer. |

Turns begin after the second failure, or the first if only two are allowed, so that an ordinary kill's messages are still
handled side by side. Nothing new is stored: a new leader suspects every message with so many failures.
An outage can so make thousands of suspects, and one call for each would be slow. So a turn takes a sixteenth of those that wait,
except at a last attempt.

A crash that took longer than a turn still parked those that had begun beside it. So a last attempt waits until no other suspect is out, and keeps
the turn until it ends. Two last attempts in a row that time out show an outage, and turns are short again. That costs the others up to one
`ackWithin` for each of the poison's attempts. `DeliveryTest.aMessageThatKillsItsWorkerSlowlyIsParkedAlone` shows it.

Turns could not help with `maxAttempts` 1, or with two slow crashes, since the leader did not know its workers. Now they
[have names, and report](worker-runs-one-key-twice.md). A last attempt that runs out parks its message if the worker says that the handler
still runs. If the worker falls silent, the attempt is made again by a worker that runs nothing else (`LoneAttempts`), and only that
one counts. One such attempt is out at a time over all consumers, since a process may work for several. To blame at once a message that was
alone anyway would save a crash, but would park one for a plain kill or a lost answer.

That costs a crashing message one more delivery, at least 15 s later, and one worker pauses for up to twice `ackWithin` for each
message that was running. At first those all came first, and an independent check found other keys stopped meanwhile. Now the two kinds
alternate (`otherMessagesHaveATurnBetweenLoneAttempts`, seen to fail).
`WorkerFaultsTest.aCrashParksOnlyTheMessageThatCausedIt` failed for each client without it. `RunningHandlersTest` has five slow crashes.

**What is left.** Whatever is in the process when it dies is handled again, and loses an attempt, though not its last. A message is parked if
its lone attempt dies too, of a second kill or of another consumer's ordinary message in that process.
One consumer's lone attempt holds up those of the others, and their keys, for at most its own `ackWithin`. By reading, their other messages go on.

**Tests.** `DispatcherTest.aMessageThatKillsItsWorkersIsParkedAlone`, and the two after it.
`aMessageThatKillsItsWorkerSlowlyIsParkedAlone` fails if a last attempt shares its turn.
