# Backup and restore

Replicas guard against a lost machine, not against a lost site or an operator's mistake. The options below were weighed by
argument, not by measurement.

[The archive](archive.md) has since replaced the format below, which is still read.

## What a backup is made of

| Way | For | Against |
|---|---|---|
| Copy a node's segment files | Fastest | Needs that node's disk. Its tail may hold entries that never commit, and it carries old terms and voters. |
| Export events through the read API | Any client can | A restore would have to append them again, with new timestamps and no keys |
| **Fetch the committed batches, byte for byte** | From any node, and from several in turn. The hash chain comes along. | One more call in the admin API |

The chain makes further checksums needless: the manifest holds the last hash, and that vouches for every byte before it.
It also makes an incremental run safe. The run fetches the batch that the backup ends with and compares hashes, so a
cluster that went on after losing data cannot be spliced onto its old backup.

The index is left out. It can be rebuilt, at the price of a slower restore.

## How a restore becomes a cluster

| Way | Against |
|---|---|
| Restore one voter, then add the others | Copies the log once for each voter in turn, and runs on one disk meanwhile |
| Restore each voter with a history id that the operator passes along | The same id can be used twice, or with different backups, and then nobody is told |
| **Restore each voter with no history, and let `init` found on that** | `init` must compare the logs |

So there is still one way to found a cluster, and nobody chooses a history id. Each batch becomes one entry of term 1, so
all voters get the same log, and the pledge in `init` compares its end.

An empty node joins whichever history it meets. A restored one must not: its entries have term 1, and so may the other
history's, and Raft takes equal index and term for equal contents. It joins only the history that it pledged to.

## What is half done says so

A run marks the manifest before it writes events, and clears the mark at its end. Refusing a marked backup outright would
let one interrupted run spoil all earlier ones, so the refusal names `--through`, which also works with no manifest. A
restore marks the data folder first in the same way, and no node starts on it until the mark matches the log.

## Two wrong guesses

Both showed in the first run on real processes. JRaft takes its voters from its options only when its log is empty, so the
restored cluster never held an election; `init` now appends one entry that names them. And healing compared a restored log
with a running cluster's, found it different and set it aside, which could as well have happened the other way round. A
restored node now gives and takes no testimony until it has a history.

## A drill

One run on a shared machine, so the times are rough. Under `onsale` at 4,800 appends a second, a backup was killed in the
middle of a file and refused by `restore`; the next run lost its source node to SIGKILL and finished from another. The
restored cluster had the same 627,367 events (238 MB) and the same hash. A full backup took 5.7 s, a check 1.0 s, restoring
three folders 3.7 s, and starting them 7.5 s, each with a cold JVM. A backup fetches one megabyte at a time, so a first one
of terabytes would take days at that pace; keeping several requests in flight is the next thing to try.
