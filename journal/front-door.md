# The front door

## The problem

400 application servers send about 180,000 requests a second between them. That is only 450 a second on each
connection, so nearly every request pays for its own read and its own write. In the spike (`paths/spikes/grpc`) a server
that did nothing else spent 3.7 cores at 120,000/s, two thirds of it in the kernel.

## The options

From the spike: 400 connections, 413-byte requests, single short runs on a shared machine, so p99 is good to a factor
of two.

| Server on 4 cores | p99 at 120k/s | Rate when overloaded |
|---|---|---|
| gRPC, unary | 57 ms | 146k |
| gRPC, a stream with one request a message | 10 ms | 520k to 890k |
| gRPC, a stream with several requests a message | 13 ms | 1.3M |
| Plain Netty with our own framing | 4.7 ms | 0.9M to 1.1M |
| Armeria, a stream (gRPC, JSON and files on one port) | 11 ms | 300k to 380k |

We chose the batched gRPC stream. Batching does little at the target rate (1.0 to 1.3 requests a message) but grows by
itself under load, which is when it is needed; on 8 cores it held 2.5M/s. Plain Netty had the better tail on 4 cores but
no better ceiling, and would cost every other language its generated client. HTTP is Netty's codec on the same event
loops, with hand-written routes: Armeria's transcoding cannot give our API's status codes, and its ceiling was a
quarter of grpc-java's.

## Choices since, by argument and not by measurement

- **Few asynchronous paths.** `Exchange` runs on the event loop, and the node's threads only queue a finished ticket.
  So do HTTP appends. Everything else runs as plain blocking code on a virtual thread (`door/Call`). That costs two more hand-offs a call,
  and spares us a callback version of paging and backpressure for each door.
- **Requests are parsed one by one** (`grpc/Envelope`). Protobuf rejects a whole message for one string of bad UTF-8,
  which would have made innocent neighbours Unknown.
- **Unknown fields are Invalid,** against protobuf's habit. A newer client's extra guard on a condition must not be
  dropped in silence.
- **Large requests are counted before they are built** (`grpc/Decoder`). Two bytes encode an empty event, so a legal
  message size could otherwise become millions of objects.
- **A connection may hold no more memory than it leaves free** (`door/Budget`). A fixed cap on each connection would
  be either too small for 50,000 held conflicts on one stream or, times 400, too large for the node. Over its share a
  client is refused and not stalled, since a stalled stream would also stall the pings by which it judges the node.
- **Messages that are still arriving have a budget too** (`grpc/Intake`). gRPC gathers up to 32 MiB a stream before we
  see any of it, so a stream tracer counts those bytes and a stream over its share is closed.
- **Progress in server-sent events is a comment.** A named event is the tidier form, but a script that reads `data:`
  lines would take it for an event of the log.

## Checked

- In a rough profile of the leader at 36,000 appends/s on a crowded machine, about a third of the event loops' samples
  were in `epoll_wait`, `writev` and `recv`, a fifth in the node's own resolve step, and a tenth in parsing protobuf.
  A hand-written decoder would therefore gain little, and we kept the generated one.
- The suite mutates requests from a fixed seed. Jazzer 0.30 was also run once, for 90 s on each decoder (2.7M JSON and
  6.2M protobuf inputs), and found nothing.

## What went wrong

- A stream's written replies were un-charged only at the end of a turn in which it could still write. A client that
  read large answers slowly never had such a turn, and was refused for memory that had long been freed. The test of a
  stalled reader caught it; the charge is now dropped as soon as the transport has written.
- Pages were first charged to the same budget as requests, and only once they had been read. Against a real node, 30
  readers of megabyte events exhausted a 128 MiB heap, and with 512 MiB, 200 stuck subscribers on as many connections
  got a small append refused. Tests with one bad client had shown neither. Pages now have their own pool
  (`door/PagePool`), room is taken before the read, and the slowest reader is cut off when others wait.
- HTTP appends first ran on virtual threads too. The fault run saw them answered up to 5 s past their deadline on a
  2-core node that had just rejoined. Virtual threads are not preempted, so subscribers that are catching up can hold
  every carrier. Appends and status now stay on the event loop, and page reads leave one carrier free.

The budgets and the use of grpc-java described here have since been [replaced](memory-account.md).
