# Subscriptions: one pass over each batch

## The problem

A hub asked the index, every 4 ms, whether each waiting subscription had a match. A query of over 16 items was woken to ask for itself.
So idle subscriptions cost in proportion to their items. And a delivery was copied into a page, encoded into a second array and copied
into the socket's buffer; a large one also woke a virtual thread. In the on-sale that was 7.4 KB of garbage an append, over three nodes.

## Options

| | |
|---|---|
| Probe the index more cheaply | Still in proportion to the subscriptions. Not built. |
| Look each event's tags up in a table of one tag from each item | A thousand items on `tenant:1` and something rare would all be checked for every event of that tenant. Not built. |
| **A trie of all items** | An event follows only the paths made of its own names. Its cost does not depend on the queries that it does not match. |

Matches are gathered at the trie's vertices and not for each subscriber, so a crowd of stalled subscribers adds nothing for each event.
A subscriber gets a `LogSlice`: positions, and the batches that hold them. Its event loop encodes that into an array that it reuses, and
copies it only if the socket does not take it at once.

Anything else is left to the subscription's own reader, which carries on from the index: a client that is not reading, a slice over 768 KiB,
batches that have left memory, HTTP and UmaDB's protocol, and an event that leads down too many paths.

## Results

`bench onsale --scale 0.2` on 8 cores, one allocation profile each: subscriptions' garbage fell from 7,400 to 1,000 bytes an append. Most of the
rest is from readers that had fallen behind, on cores that the compiler had filled. Processor time hardly changed: on a follower, the hub and the
virtual threads went from 4.0 to 2.3 µs an append, and encoding and framing now take 1.2 on the event loops. At `--scale 0.15`, over 420 s,
the subscribers' p99 was 8.6 ms.

Idle subscriptions over gRPC, while about 230 appends a second match none of them. Cores of all three nodes, without the compiler, on a busy machine:

| Subscriptions × items | Before | The trie | And progress reported together |
|---|--:|--:|--:|
| None | 1.01 | 1.01 | 1.00 |
| 1,000 × 1 | 1.32 | 1.17 | 1.14 |
| 1,000 × 17 | 3.56 | 1.05 | 0.94 |
| 1,000 × 1,000 | 12.44 | 0.97 | 0.88 |
| 10,000 × 17 | 6.54 | 1.55 | 1.08 |
| 10,000 × 17, with no appends | 1.68 | 1.21 | 0.71 |

The rows ran in this order, so the later ones had warmer code. What is left is each subscription's report of progress, every 400 ms.
Each woke three threads, until their times were rounded to 17 ms. Rounding to the whole 400 ms was not tried: 10,000 writes at once would hold up appends.
