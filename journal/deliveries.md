# Delivering the log's blocks as they are stored

## The problem

In [the baseline](baseline.md), subscriptions took 11.9 µs an append, and nodes sent their clients 3 KB for each. Four
fifths of that went to the four subscribers of the whole log. Each event was encoded field by field for each subscriber,
and each delivery was a task of its own for an event loop.

## What was built

- A subscription or forward scan of the whole log that sends `kestrel-accept-blocks` gets the stored blocks. A block
  on the wire says which of its events count, so a stream can begin or end inside one. It is a header and not a field,
  because an older node answers Invalid to a field that it does not know.
- Everyone else gets each event's stored bytes by one copy.
- The hub offers a round to all subscribers, and then hands each event loop one task. Subscribers of the whole log are
  no longer in the trie, and with no others nothing is scanned.
- The client shares the strings of an event's type and tags with the event before it.

## Figures

All are single runs of `onsale --profile` on a machine that was busy with other work, and other changes landed between
the builds. So only the rows that belong to subscriptions are quoted. The copy, the single task and the shared strings
were not measured apart.

| For each append | Before | After |
|---|--:|--:|
| At 20,000 a second: bytes from followers to clients | 2,854 | 1,056 |
| There: µs on each follower; in the clients | 2.2; 2.5 | 2.3; 8.3 |
| At the full rate, against the baseline: µs on all nodes | 10.0 | 3.2 and 2.8 |
| There: µs in the clients | 1.8 | 7.7 and 7.2 |

So the nodes' cost and the network's fell by two thirds, but the total only from 11.9 to 10 µs. **The work moved to the
subscribers,** each of which spends 1.5 µs an append on decompression. We had guessed 0.5. The limit for four of them is
about 2 µs: 600 bytes each, at the best rate below.

## The client's decoder

| | zstd-jni 1.5.7 | aircompressor 2.0.3 |
|---|--:|--:|
| ns a plain byte, on blocks of 16 KB, once warm | 0.73 to 1.05 | 1.44 to 1.62 |
| Its share of the load's process, at 20,000 a second | 4.2% | 6.6% |
| The jar | 6.3 MB | 0.26 MB |
| Can be shaded | No | Yes |

zstd-jni would save about 2 µs an append in the on-sale, or 0.06 cores on each subscriber's machine. But its native code
finds its classes by name. The shaded client would have to share one version with the application's Kafka or Netty, and
some versions [crash beside RocksDB](native-crash.md). We kept the promise that the client cannot clash. aircompressor
needs `Unsafe`; where that is forbidden, the client asks for no blocks. The timing program and the patch for zstd-jni are
in [paths/block-decoders](paths/block-decoders).

**Later, [borrowing the application's own zstd-jni](paths/block-decoders/borrowed-zstd.patch) was tried**, if it has a release that is safe beside RocksDB, and once a thread has unpacked 32 MiB. The client still
brings no native decoder, so nothing can clash. In `onsale --scale 0.1` on five busy cores, with the decoder switched every 134 ms, unpacking took 27% less time, which is 4% of the
clients' loops. Blocks are small there. At full size it took 0.73 cores, so by this and the table 0.2 to 0.35 should be saved. That was not timed. **Only applications that have zstd-jni
gain,** and the benchmark's load is one. Loading it stops one loop once, for about 50 ms.
**It was taken out again.** The benchmark's load has that library, so the headline would have shown a gain that an application with
only our client does not get. It also needed reflection, and a guess at which releases are safe.

## Lag

At 9,000 appends a second on the quiet machine, subscribers' p99 was 11.0 ms, and buyers', who make two round trips, 9.7.
Up to 4 ms of that was the pause between rounds, so it is now 2 ms. By the on-sale's skew that should make a third more
small deliveries, or about 1 µs an append. That is an estimate: four runs on three full cores gave 46 and 68 ms against
41 and 67, which shows nothing. At the full rate, with a pause of 4 ms, the lag was 94 ms, and followed the buyers' waits.

## Left

A small delivery costs about 13 µs in the two kernels, which dwarfs its encoding. It could wait for a reply on the same
connection. The hub's scan costs 0.5 µs on each node, and could use the hashes that the indexer has just made.
