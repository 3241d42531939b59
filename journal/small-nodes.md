# Small nodes

A small node must stay within 200 MiB, and refuse work before it dies of it. It did neither: the leader of a
1,000-node fleet ran out of heap in three runs of four, and a voter reached 202 MiB.

## Finding it

The fleet was not needed. Five small voters on one machine and `bench onsale --rate 2000 --connect` have the same 400
clients, and a crowd 60 times as large. The leader died of that crowd within 30 s. Its heap, by owner:

| | Before the crowd | At its death |
|---|---|---|
| **JRaft's pools of send buffers** | 4.4 MiB | **26.4 MiB** |
| The index's recent events | 7.2 | 7.1 |
| 400 connections | about 4 | about 4 |
| Pages for subscribers | 0 | 4.3 |
| All | 33.0 | 64.9 |

JRaft keeps a pool of buffers for each thread that sends. A buffer never shrinks, so in time each is as large as the largest
message that it has held, and every rush ratchets the pools up. That is the growth that had looked like a leak.
**The pools are now off,** which costs one allocation a message.

Wrong guesses: connections, subscribers, waiting calls, and the audit's pages. Each had a budget that held.

## A budget is not enough

Every budget lets one piece of work through however large it is, and a piece is held many times on its way. Tests that
were written to kill a small node found these, and each now follows the heap:

| | Was | On 60 MiB |
|---|---|---|
| A batch | 2 MiB | 116 KiB |
| Messages on their way to a slow follower | 33, of any size | 2, once 2.4 MiB are unanswered |
| A request | 8 MiB, held a dozen times | 1.4 MiB, which fits the largest event. More is Refused. |
| A page of events | 2 MiB | 256 KiB |
| Copies of entries for a replica's children | one each | 3.6 MiB in all; the children take turns |

A legal request that is too large for the node is Refused and not Invalid. Invalid is final, and an earlier copy may have committed through a larger node.
One that is over the limits of every node must be Invalid, or its client would send it for ever. How can a node tell, if it cannot hold it?

| Option | Verdict |
|---|---|
| By its declared length | That proves nothing: 8 MiB of data is 10.7 MiB in base64, and more with escapes. |
| Decode it one event at a time | One event can be the whole request, and a JSON parser holds each string whole. |
| **Add up its events' lengths as its bytes pass (`Scale`)** | Chosen. An HTTP body is not kept at all. Where it errs, the sum is too low. |

gRPC gathers a message before we see it, and one of 31 MiB used up a small node's direct memory. Its limit now follows the heap.

The other way is to watch the heap and shed when it is full. With the serial collector its live size is known only after
a full collection, when it is too late, and the buffers above were not work that shedding would have freed.

## Outside the heap

| In the same crowd | The leader's peak |
|---|---|
| Each connection reads into a buffer of up to 64 KiB, and keeps it for half a message | 220 MiB |
| Up to 8 KiB | 200 MiB |
| And Netty keeps no pool | **192 MiB** |

The buyers' waits were the same with and without the pool. No gain came from turning off the JDK's class archive or its
relocation. Compiling later saved 3 MiB and was left out, since a replica's code gets few calls as it is.

That was with 64 MiB of heap, down from 68. Beside the heap lie classes (32 MiB), the code of the JVM and RocksDB (32), malloc
(25), the stacks of 120 to 150 threads (11 to 14) and compiled code (10). Over 13 minutes at 2,000 appends a second the live heap
stayed below 30 MiB, but the whole crept from 183 to 195 MiB, mostly in malloc. Five of those crowds in a row took it to 202.
So the heap is now 60 MiB.

Longer runs showed steps that came as the log doubled: at 6,000 appends a second the peak was 202 MiB by 1.5 GB of log, and 209 by
3 GB, where it stayed until 4.5 GB. The likely cause is that a merge of index files holds the filters of the file that it writes.
Those files now follow the size of the cache, as do a merge's read buffers. One run since, at 14,000 a second, had reached
197 MiB at 2.9 GB.

## What remains

That is little slack, and no small node has been watched on a longer log. Seven of the large crowds in a row took a leader to 199 MiB.

The serial collector stops a small leader for about 55 ms every 8 s at 2,000 appends a second. That is close to 1% of the
time, so the p99 of such a cluster moves between 12 and 50 ms from one run to the next (22 runs).
