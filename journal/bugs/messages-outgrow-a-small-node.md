# Consumers could crash a small node, or get nothing from it for ever

A review found both on a replica with 60 MiB of heap, and a writer's name of 63 characters.

- Ten consumers received one append of 8 MiB at once, and the node died of `OutOfMemoryError`. Like a page, a message was read
  first and charged for afterwards. But a page is small, and a message is a whole append.
- A backlog of appends with 10,000 tiny events each got 503 on every try. The leader filled an answer by the events' own bytes,
  three each, while the node charged for the writer and the framing too, some 200 each. So it gave them all back, and got the same again.

**Fix.** The leader sizes a message as the node will, and sends that size with it. The node charges for it before it reads.

**Tests.** `SmallReplicaWorkersTest`. Without a writer's name and events' ids, both cases just fitted, and a first pair of tests passed.
