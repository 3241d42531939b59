# A backlog on a few busy order keys

## The problem

[A fault run](check-of-the-path.md#the-same-seeds-with-more-cores) failed `CONSUMERS_SKIP_NOTHING`. Its consumers were behind and advancing, at three or four messages a
call. The guess was that chains on a few keys cost a round trip a link, and that longer ticks or batch intervals had made that worse. **Both parts were wrong.**

[A driver](paths/consumers/Backlog.java) gives three nodes like the fault run's a backlog like its own: 74,584 messages, with half of all keys drawn from 50, and the rest from 20,000.
Some messages have several keys. Its longest chain has 1,355 messages. Three workers receive and acknowledge through any node.

A link is three calls, with one commit and two rounds of heartbeats: `receive`, `confirm` and `ack`. That took 13 to 16 ms, so the chain explains about 20 s. The backlog took 52 and more.
For its last 24,000 messages a call had two or three, as in the fault run, and **the leader's one thread for consumers was 95% busy.**

## The cause

A key with over 256 messages in line is deferred, and so is every key that shares a later message with it. Once its line is empty, a key is refilled from the index. That search read the key's next
256 events from the log, or as many as 5 ms allowed. But a refill ends at the first message that waits for another key, which here was the second or third. The rest was thrown away, and
read again by the next refill. So the thread could serve only about 200 keys a second, for all consumers together.

## Options

A search now asks for as many events as the key has in line, and at least two. So a refill that goes well doubles its searches, and one that ends early has wasted little.

All runs were on four cores of a busy machine, once each unless two figures are given. The thread's processor time depends least on that.

| A search reads | The backlog, s | The thread, s | Messages a call, once keys are deferred |
|---|--:|--:|--:|
| 256, at `e82adefd` | 41 | 35 | 2 to 4 |
| 256, before this change | 52, and 90% in 40 | 42 | 2 to 4 |
| The line's length, from 1 | 26 | 16.0 | 6 to 8 |
| **From 2** | 28, and 32 with a profiler | 15.0 and 15.8 | 6 to 8 |
| From 4 | 28 | 15.3 | 7 to 8 |
| From 8 | 28 | 17.5 | 6 to 8 |

The first 10 s are the same in all, since they work off what is not deferred. The rest went from about 570 to 1,400 messages a second. `e82adefd` had the same fault. Its calls were about as quick, at 12.5 ms a link
against 13, so ticks and intervals are not the cause. Why its searches were a fifth cheaper was not traced.

`HotKeysTest` counts what is read for 10,000 messages on ten keys, where a quarter draw two: 608,104 messages before, and 12,076 now. **The price is more searches:** 6,045 against 2,720 there, and for one key
that shares no message, 370 against 75. That one is now read once, where it was read twice.

## Left

The backlog now takes about as long as its longest chain. The thread is still 70% busy, mostly with seeks in the fault run's tiny index. Not built:

- **One sweep of the log for all deferred keys** would cost about 40 µs a message, as the frontier does, where a search costs 500. It needs a rule for when a stuck key makes a sweep useless.
- **Answering an unnamed `confirm` without a round of heartbeats** would save one of a link's three waits, but a deposed leader could then call an ended receipt current.
- **Several messages of one key in one answer** would remove the chain's round trips, but programs that follow the documents handle an answer's messages side by side.
