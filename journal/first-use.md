# First use, from a fresh clone

We cloned `c71b6844` with an empty home folder and empty Maven, npm and pip caches, and typed what the guides say. The
machine had Debian 12, Maven 3.8.7, Python 3.11 and Node 20, and its default `java` was 17. Everything was pinned to two
cores of a shared machine, at the lowest priority, with a fast link to the package registries. Each time is of one run.
`./kestrel test` was not part of this trial.

## Times on two cores

| Step | Seconds | Result |
|---|--:|---|
| `./kestrel demo`, the first time | 97 | The build took 57 s of that. At 500 appends a second, commits paused for 283 ms at the kill, and the audit passed. |
| The README's commands, `up` included | 13 to 20 | As in their comments |
| `pip install` of the Python client | 6 | |
| `npm ci`, `npm pack` and `npm install` of the TypeScript client | 12 | |
| `mvn install` of the Java client; of views; of the Spring starter; of JUnit and Axon | 31; 33; 32; 36 | Maven 3.8 warns about `Unsafe` on JDK 25, which is harmless. |
| The README's three programs, and the quickstarts for Java, Python, TypeScript, views and UmaDB's client | 3 or less each | They ran in turn on one cluster, once the second fault below was fixed. |
| The Spring application, on Boot 3.5 and Java 17 | 5 | It sold a seat, and read it from its view. |
| The import, with `up`, `read` and `down` | 23 | Both events were read back. |
| The archive: `up`, an append, a restore, and `up` again | 45 | The restored cluster had the event. |
| `./kestrel tickets`, until it printed its address | 9 | It sold a seat, refused it to a second fan, and showed the rush in Chromium. |

## On 32 cores

`./kestrel demo`, already built and with the fix below, took 31 s. At 15,500 appends a second, commits paused for 226 ms
at the kill, every buyer got an answer, and the audit passed over 531,817 events. The quickstarts were tried only on two
cores.

## What a new user tripped over

**`kestrel up` failed once in six starts,** with "Address already in use", and the next starts failed too for about a
minute. Nothing else ran in that network namespace. The default ports lie in the range that Linux gives to outgoing
connections. While `up` polls a node that is not listening yet, an attempt can be given the port that it connects to. It
then connects to itself, and its socket keeps the port in TIME_WAIT. In four trials that took 2,150 to 6,750 polls. A
slow machine polls for longer, and the tests never met it because they choose ports below that range.

| Option | |
|---|---|
| Move the default ports below 32768 | It would also protect against other programs' connections, but 50051 is in every guide and client. |
| Poll less often | It only makes the failure rarer. |
| **Probe with a socket that allows its address to be reused, until the node listens** | Chosen. The JDK's HTTP client cannot set that option. |

*Wrong guess.* We had [fixed this](bugs.md) for peers and for the Java client, and the guide said that none of Kestrel's
connections could take a node's port.

**The quickstarts worked only on an empty cluster.** Each sold `seat:A1`, which the README had already sold. The Python
one ended in a traceback, and the TypeScript one refused both fans. The one for views sold the seat a second time, which
stopped its own view for good. Every test passed, since each has a cluster of its own. These quickstarts now have seats
of their own. The Spring one decodes every sale as its own record, so its guide says to start an empty cluster.

**Steps were missing.** The import's guide named a `sample.jsonl` that does not exist, and a folder that the README had
already used. The archive's guide had no way to try it on one machine. The Python guide did not mention a virtual
environment, the TypeScript guide did not say how to run its example, and the Java guides named no packages.
