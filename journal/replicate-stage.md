# Where the replicate stage goes

## The problem

At the full rate it is the largest stage of an append: [4.3 to 5.5 ms](cost-of-format-6.md), of which a write of the log takes 1.7. On an idle machine that write takes 0.45.

**It is made of wake-ups.** A heartbeat's round trip has two, and took 0.43 ms in those runs, so each costs about 0.2. The stage has seven hand-overs between threads: the proposer, JRaft's queue,
a sender, the follower's reader, its log's writer, the leader's reader, and the applier. The writer then sleeps six times. Each of its two syncs writes the data, then the inode, and then flushes the disk's
cache. The inode is written because this ext4 has no journal, and the file's time has changed. In a profile on five cores the writers ran for 16% of the time, and waited for a core for 40%.
The rest is compression after the seal, and the wait behind the write before.

## The syncs

[`sync.c`](paths/replicate-stage/sync.c) writes 35 kB every 1.4 ms, as the log does. Three runs each, in turns, on a disk that others used too.

| | Mean, µs | p99 | Sleeps, with one between writes |
|---|---|---|---|
| A `stat` between the syncs, as it was | 492, 484, 529 | 1,400 to 1,500 | 7.0 |
| **`statx` for the inode's number alone** | 384, 390, 491 | 1,400 to 1,700 | 5.8 |
| That, and direct writes of the mark | 387, 381, 460 | 1,400 to 1,600 | 5.8 |
| That `statx`, and zeros ahead in steps of 256 KiB as in the log, not 1 MiB | 423, 456, 439 | 900 to 1,100 | 6.0 |
| No zeros | 480, 494, 591 | 650 to 1,100 | 7.5 |
| All zeros written beforehand | 357, 356, 419 | 560 to 690 | 5.7 |

The writer looks whether another program has replaced its file. Since Linux 6.13, a file whose times have been read gets an exact time at its next write, where it otherwise keeps one for 4 ms. So that look made
every sync write an inode. `FileIdentity` asks without the times. The gain shrinks as writes get further apart, and should be none on a file system with a journal.

## Short time slices

From 6.12 on, Linux lets a waking thread with a short slice go first, and needs no privilege for that. The slices were changed from outside within one `onsale --scale 0.15` on five cores,
each second, for 26 rounds. The figures are the quartiles of each round's ratio to the usual slices.

| Slices of 0.3 ms for | `replicate` | `log_sync` | A whole append | Cores |
|---|---|---|---|---|
| The log's writer | 0.79, **0.93**, 1.06 | 0.84, 0.91, 1.01 | 0.81, 0.97, 1.09 | 0.98, 1.02, 1.05 |
| **JRaft's threads and the peers' readers** | 0.74, **0.88**, 1.08 | 0.81, 0.93, 1.05 | 0.78, 0.91, 1.07 | 0.97, 1.03, 1.06 |

An earlier run of eight rounds had medians of 2.43, 2.06 and 2.19 ms for the stage. The event loops pay: their stage went from 0.23 to 0.31 ms. Where cores are idle it can gain nothing.

The path's own threads have since got short slices too. That, and why this stage grew long under a backlog, is in [what a rush costs the path](rush-on-the-path.md).

## Not built

| | Why |
|---|---|
| The mark's sync of one write beside the data's sync of the next | By arithmetic it halves the wait for the writer, and adds as long a wait for the mark's. |
| Zeros from another thread | 80 µs, for a second writer in the file that holds the only copy. |
| `sync_file_range`, and a flush through another file | It would spare both inodes, but is a sync only on some file systems. |
| Sending from JRaft's queue | One hand-over of thirteen, under a lock that the replicators take in the other order. |

*Wrong guess:* that TCP's pacing under BBR held entries back. Its rate on those sockets was over 400 Gbit/s.
