# One account for what requests hold, and our own HTTP/2 server to keep it

## The problem

A client with a read token could end a node in three ways, each with legal requests. The gateway had six budgets, and the node two more. Each
covered one stage of a request's life, and memory escaped between them.

| Attack | Why it was free |
|---|---|
| A large gzipped message on each of many streams, with replies never read | A stream's first message was not charged, and a message counted as on the wire |
| Subscriptions with 15 MB queries | The charge ended once the subscription was open, but the query stayed |
| Reads that wait an hour for a position, on connections that are then closed | The charge ended with the connection, but the waiting read stayed |

Two more cost processor time: gzip was inflated whole on the event loop, and `Set.copyOf` probes in a line, so tags that share a hash took quadratic time.

## The account

`MemoryAccount` has one rule: nobody may hold more than they leave free. It applies to each token, and within that to each connection.
A `Charge` counts references, and whatever holds a request retains it: the stream, the thread that serves it, a queue in the node.

| Choice | Why | Instead |
|---|---|---|
| By token as well as by connection | A share for each connection gives an attacker as many as it cares to open | |
| Three times a request's size, and 64 bytes a field | It exists as bytes, as objects and encoded for the log. Two bytes can make an object. | Measuring the objects would cost more than making them. |
| Charged when the length is known | A refusal then costs no copy. `RequestSkipper` reads the ids as the bytes pass, so each request is still answered. | Holding the sender back by flow control would also hold back its pings. Ending the stream would make its other requests Unknown. |
| Subscriptions and pages in groups of their own | Stuck readers must not get an append refused | |
| One overdraft, for writers | On a small node one legal append is more than a share | A larger account would let the small requests fill the heap. |
| A waiting read ends when its connection has gone | Otherwise its charge is right, but stays for an hour | |

## The server

grpc-java gathers a message, inflates it and queues its replies out of the application's sight, and cannot drop what it has queued. We had been
counting through a stream tracer, which is how the first attack got by. So the gateway now serves HTTP/2 itself, for every method: about 1,200 lines on Netty's frame
reader and HPACK, reflection included. The other option was to do that for `Exchange` alone, but the holes were in the other methods too, and one port cannot easily have two servers.
We did not build it.

The suite speaks to it with grpc-java, our own client and raw frames. grpcio and grpc-js were tried by hand, over TLS with tokens, plain and with gzip: unary calls, `Exchange` and scans.

## Measurements

One node with 1 GiB of heap on a busy machine, one run each.

| | `4f49d9d` | Now |
|---|---|---|
| The three attacks | The node exits | It serves throughout |
| A client's appends a second, one at a time: alone, and beside 600 KB/s of gzip that inflates a thousandfold | 479, 24 | 605, 430 |
| A count on 15,000 tags of 928 bytes: ordinary ones, and ones that share a hash | 1.24 s, 2.66 s | 0.17 s, 0.14 s |

In `bench onsale --scale 0.2` the gRPC loops of three nodes together took 53 µs an append on the new server. Under a third of that was decoding and the node's own work on those
threads, and about half was the kernel: sending, polling and napping. So a leaner decoder saves garbage and little time. Of the loops' 8.7 KB an append, the decoder's lists
took 0.6, its strings 0.9 and the replies' buffers 0.9. Lists are now made once at their size, recent names are reused, and a loop's streams share one reply buffer.
The reuse of names (`NameCache`) is a trade. Decoding a sale with three tags, a clause and a limit in a loop on one thread, three runs each way, allocated 1,212 bytes with it and 1,637 without,
and took 0.78 to 0.93 µs with it and 0.52 to 0.59 without. It was not timed alone on a cluster.

Appends stay objects of the model, and keep a future each. Decoding was about 4 µs an append, and futures did not show in the profile.

## What went wrong

- We first woke a stream's thread whenever its bytes had left, so each delivery woke its subscriber twice.
- A reply counted by the bytes left to send. A client can choose its window, and so keep a 2 MB array alive for one byte. Arrays are now counted whole.
- Status and probes skipped the queue, so that they would work in an overload. Pipelined by the thousand, they kept others waiting for 7 s. They now take turns, and are only spared shedding.
- A message's array was made as soon as its length was known. That was charged, but five bytes and a reset made the loop clear 15 MB.
- A second reader of the code found more answers that were not charged in full. See [the bugs](bugs.md).

## What is left

- The charge is an estimate, which [a test](bugs/charges-below-the-live-heap.md) holds against the live heap. What the
  window and the index keep after the answer is bounded by them, not by the account.
- A writer that sends a large message very slowly keeps the overdraft. On a small node other large appends are refused meanwhile.
- Processor time is shared by connection, not by token.
