# What it costs to replicate a batch

## The problem

In [the baseline](baseline.md) the log's writer, replication and peer sockets took 20 µs of an append, and their wake-ups about 6 more.
Counting along the code gave 25 wake-ups for one batch on three voters, if the followers were told of its commit at once, and eight new arrays of its size:
JRaft's buffer and protobuf's bytes for each follower, and on each follower the frame and the entry. Every connection had a writer thread, so every frame cost a hand-over.
With entries in flight a follower heard of a commit only with the next entry, and acted on it only after syncing that. Once clients read their own writes on followers, that delay is theirs.

## The roofline

All of it is paid for each batch, whatever its size. Three syncs at 135 µs (below) and six messages at an estimated 30 make about 600 µs of processor time: 2.5 µs an append at 500 batches a second, and 5 at 1,000.
Two arrays are needed, one on each follower.

## The transport

| Option | Verdict |
|---|---|
| Netty's event loops | Not built. A write from another thread is still a hand-over, and handlers that take JRaft's lock may not run on a loop. |
| A blocking write on the sender's thread while the socket is known to have room | Not built. Nothing proves that for replies, and one wrong guess would stop a heartbeat behind a dead peer. |
| **Sockets that never block, written by the sender** (`Outbox`) | Chosen. A large frame or a full socket goes to a pooled thread. A read costs `epoll_wait` too, and a connection takes three files instead of one. |

TLS now has one implementation for both libraries, since the JDK's `SSLSocket` cannot write without blocking.

JRaft's replicators are shown entries without payloads (`OutgoingEntries`), which replaces the stand-ins that only small leaders had. A follower reads requests into one reused array, from which JRaft copies each entry.
A commit is announced by a heartbeat that has no reply, unless two later entries are in flight, and a follower takes the commit index from a request when it arrives. Nothing on the wire changed: an earlier release answers such a heartbeat, and the answer is dropped.

`paths/replication-cost/ReplicationCost.java` has three voters on three cores of a busy machine, and a batch of 20 KB each millisecond. Old and new ran alternately. The changes were measured together. The calls show the transport alone, and the bytes the copies alone.

| | Old | New |
|---|---|---|
| µs of processor time for a batch, on all three | 1,444, 1,521, 1,558 | 1,268, 1,340, 1,457 |
| KB allocated for it, with its own 20 | 214, 207, 216 | 98, 93, 96 |
| µs until the leader applies it, p50 | 1,072, 3,501, 964 | 747, 1,856, **1,194** |
| Until the slower follower does | 1,704, 7,056, 1,368 | 906, 2,267, **1,469** |
| µs of processor time for a call of 10 KB, at both ends | 169, 186, 171 | 122, 158, 122 |
| Its round trip, p50 | 150, 184, 157 | 87, 109, 91 |

The second pair shared its cores with a full on-sale. In the third the new build committed more slowly, so these runs do not settle a commit's latency.

`onsale --profile --no-floor --seconds 15 --warm-up 10` ran alternately on 32 cores, at `1d77373f` and `999a40af`. Followers then still forwarded each append, so these rows include that. **All six runs were overloaded,** at 94,000 to 105,000 appends a second, with
198,000 to 314,000 calls unanswered. All passed their audit. The first old run had a busy host.

| µs an append, on all nodes | Old | New |
|---|---|---|
| Log write, sync | 11.9, 4.7, 4.8 | 3.6, 3.8, 3.6 |
| Replication | 11.3, 10.8, 10.9 | 8.9, 9.3, 9.2 |
| Kernel sockets, peers | 7.0, 6.7, 7.0 | 5.6, 5.3, 5.5 |
| All wake-ups, with the clients' | 33.5, 32.7, 34.4 | 29.3, 30.2, 29.6 |
| Everything | 264, 244, 252 | 247, 251, 247 |
| KB allocated | 47.5, 47.7, 47.2 | 43.8, 43.5, 44.6 |
| Packets | 1.59, 1.71, 1.71 | 2.14, 2.12, 2.06 |

The total is within the old range. There are more packets, because a writer that wakes late gathers more frames. So callers should send few, full frames.

The leader also began a round of ReadIndex for every round trip, and reading those replies alone took 1.4 µs an append. `ReadIndexPacer` lets a crowd share one round a millisecond,
which adds up to that much to a fresh read under load. A lone caller does not wait. Its gain has not been measured.

## The log's writes

We guessed that the page cache was the cost, and that direct writes would halve it. `paths/replication-cost/sync-cost.c` writes and syncs each millisecond, on ext4 and a virtual disk; one run each.

| µs of processor time; p50 / p99 | 20 KB | 40 KB |
|---|---|---|
| Appending | 219; 541 / 1,352 | 200; 473 / 1,036 |
| **Zeros ahead, as it is** | 134; 276 / 1,109 | 146; 265 / 1,212 |
| Zeros a page at a time | 162; 285 / 1,426 | 206; 311 / 1,558 |
| `fallocate` | 179; 442 / 1,046 | 185; 468 / 837 |
| Direct, appending | 160; 371 / 679 | 103; 241 / 651 |
| Direct, over zeros, with `O_DSYNC` | 101; 232 / 1,570 | 96; 204 / 1,596 |

The best saves 0.2 µs an append on each node, and would leave the newest events out of the page cache, where readers need them. So the writer stays. The sync mark takes 5% of its time, and stays too.
The search for imitated headers took 7 to 10%, and now looks at eight bytes at once. That row also lost the hand-over of each acknowledgement.

## Threads

An idle voter had 106 threads afterwards, without the 26 writers of its 26 connections, and woke 500 times a second: 100 for the consensus tick, about 250 for heartbeats, pings and their timer, and 40 for JRaft's timers. That was 8% of a core, compilers aside,
half a minute after its start, with that code still interpreted. Those periods are what failover times rest on, so they stay.

## What is left

One later full run, with fronts and compressed batches and before `ReadIndexPacer`, carried 121,000 appends a second. The log took 3.1 µs, peer sockets 2.2, and the row for replication 7.4, which includes
decompressing batches and reading bundles on those threads. That is 12.7 before wake-ups, against a budget of 8. Other work ran on three of its cores.

A proposal passes JRaft's applying queue and then a pooled thread for each follower. Sending from the proposer would save three wake-ups, but it would wait for locks that a stalled disk can hold.
Objects of JRaft, protobuf and the seal take about 38 KB for each batch.
