# Real processes on one machine

`up`, the demo, the benchmarks, the fault runs and the real-process tests all start nodes through one class, `LocalCluster`,
so what is tested is what users run. These are the choices in it and in the launcher. Figures are single runs on a busy
32-core machine.

## No orphans

A test JVM that is killed must not leave nodes behind, and a frozen node must go too.

- A shutdown hook does not run on SIGKILL.
- A node that watches its parent needs a switch in the server, and a frozen node watches nothing.
- **Chosen:** one small shell reads the live pids from a pipe, and kills them when the pipe closes.

## Which processes `down` may end

Recorded pids go stale when a script restarts a node, and may by then belong to a stranger. The pid in a data folder's lock
file is fresher, but still has to be checked against the process, and is lost when a script wipes the folder. So `down` does
only that check: it ends the processes whose arguments hold this cluster's random name and one of its data folders.

## Ports

A port found free can be taken before the node binds it, or while the node is down. Ports are drawn from below the range of
outgoing connections, and claimed by holding the UDP port of the same number. That keeps concurrent test runs apart with no
lock files, and the claim ends with the process.

## Builds that never change

Running from `target/` lets a rebuild replace jars under a running node, which then fails at its next class load. The
launcher instead builds a private copy of the sources and publishes it with one rename, under a checksum of those sources.
The price is that every build is a full one, 10 to 15 s, and 112 MB.

## Start-up time

| `kestrel status`, with no node to reach | Seconds | Added to each build |
|---|---|---|
| Quick compiler and serial collector only | 0.9 | |
| **With a class-data archive** | 0.5 to 0.6 | 2 s |
| With an ahead-of-time cache | 0.6 | 5 s |

The guess was that the ahead-of-time cache would win clearly. It did not. An archive for the nodes of tests cut the processor
time of a start from 2.1 s to 1.5 s, but needs a training run and a class path with its jars first, and was left out.

## The nodes' size

`up` first gave its nodes the benchmarks' flags, so that a first try took 16 GiB, and 14 to 26 s on two cores. A small fixed heap
would have been as modest, but a node sizes its limits by its heap, so it would behave unlike a real one. Now the most is the
same, and G1 grows towards it: 1 GiB in all, and 7 to 9 s. `--full-speed` gives the old flags.

## The demo's size

The first version offered 600 appends a second for each core. On a machine whose cores were all taken by other work, waits
grew to 18 s and 23,000 calls went unanswered, with no rule broken. It now counts idle cores.
