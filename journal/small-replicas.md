# Small replicas

## The problem

Every read replica held the whole log, so a fleet needed terabytes a node, and a new one had to copy them all. Its
readers mostly want recent events, counts and keys, and the last two come from the index.

## How an old event is found and checked

A batch's hash proves nothing alone. It has to lead to a hash that the replica knows to be its log's.

| Option | One read of an old event | Kept for each TB dropped | Verdict |
|---|---|---|---|
| Fetch a whole segment, and check it by its two ends | 128 MiB, so a second or more | under 1 MB | A fan's 20 events would take 2.5 GiB. |
| Keep the offset indexes, and fetch one block | about 4 KiB | 8 bytes an event: 180 GB for the events below | Too large, and a CRC is not the hash chain. The archive and a parent also cut their files elsewhere. |
| Ask a voter for the hashes at each read | a batch, and a call | nothing | It fails when the voters are away, which is when the archive is wanted. |
| **A waypoint for each 256 KiB** | 256 KiB | 290 MB | Chosen |

Only the last was built; the other figures are arithmetic. No other spacing was measured.

A waypoint also counts the bytes of all records before it. Records are equally long in every copy of the log, so that
gives the offset within any archived segment, and the archive's format did not change.

The waypoints are derived data: any whole log can give them, at two header reads each. That made three cases one. A new
replica writes only `log/start`, one whose waypoints are damaged cuts them off, and one that was long away does as a new
one. Each then fetches the rows that it lacks. It takes those on one peer's word, as it takes its feed.

## Who waits

A fetch runs on threads of its own. An event loop's read gives up, as for a cold page. A pool's thread that waits is
counted as waiting for the disk, so another is lent. A stream waits outside the gate that all pages share, and ends its
page at the next event that is not at hand. The feeder puts a child's request back in its queue until the entries have
come. Refusing such a child was the first plan, but where every voter's place is taken by a small replica, a new whole
one would then never have found a parent.

## Measured

[The driver](paths/small-replicas/OldReads.java) runs three voters, one replica with a heap of 1 GiB (so a cache of 64
MiB) and one client, all on three cores of a busy machine, over loopback. The archive is a folder, and every file is in
the page cache. Each figure is the median of 400 reads in milliseconds, with p99 in brackets, from the last of four
rounds. Positions are uniform, which is the cache's worst case.

| Events, log | Replica | Its log | Ready after | One old event | The same, cached | A fan's 20 events | Scan, millions a second |
|---|---|---|---|---|---|---|---|
| 200,000, 8.6 MB | whole | 8.6 MB | 4.4 s | 0.21 (5.1) | 0.21 (1.8) | 0.67 (9.1) | 0.67 |
| | small, from peers | 0.9 MB | 4.6 s | 0.09 (1.4) | 0.09 (0.5) | 0.60 (8.4) | 0.76 |
| | small, from the archive | 0.9 MB | 4.3 s | 0.34 (2.8) | 0.31 (1.9) | 0.66 (3.2) | 0.68 |
| 4 million, 179 MB | whole | 179 MB | 14.0 s | 0.37 (2.8) | 0.16 (2.9) | 1.0 (5.0) | 0.77 |
| | small, from peers | 16 MB | 12.0 s | 4.7 (21) | 0.36 (1.0) | 29 (93) | 0.70 |
| | small, from the archive | 16 MB | 12.7 s | 4.1 (21) | 0.46 (1.3) | 18 (60) | 0.82 |

The short log fits in the cache, so its rows differ only by noise. The worst round on the long one was the first, before
the code was compiled: 10.8 (39) for one event from a peer, and 34 (154) for a fan's. On the long log the replica
with peers became ready without fetching one old entry. The one with the archive had read 24 MB by then.

The roofline of a miss is to unpack and hash about 1.2 MB of plain events. SHA-256 runs at 1.45 GB/s here, and zstd
should be about as fast, which makes 1.7 ms. So a miss is within three times that, and ten times a local read.

## Wrong guesses

- An archive that listed nothing was taken for one that held nothing yet. A new replica whose share was not mounted then
  fetched the whole log. It now waits, and says why.
- Dropping was to wait for the index's flush, so that a restart needed no source. But no replica becomes ready without
  a parent anyway, and a large memtable would have kept gigabytes beyond the limit.
- The fault run's replicas were thought to [have an archive](bugs/fault-run-replicas-lack-the-buckets-credentials.md).

## Left

- Where entries are linked, the links alone vouch for each batch's hash. A miss could then hash only the wanted batch.
- A cache on disk, for working sets beyond the heap.
- A new replica gets 128 waypoints a call, one call at a time. A terabyte takes 30,000 calls and 4 million cold reads
  on a voter. That was not timed, and nor were reads from a distant bucket.
