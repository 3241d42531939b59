# The archive

## The problem

A [backup](backup.md) was a command that somebody had to run. It was as large as the log, went only to a local folder, and had no index, so a restore indexed everything again.
[The guide](../docs/archive.md) says what there is now. Options without figures were weighed by argument.

## The compressed form

One 128 MiB segment of `bench onsale`, on one core. The sizes include a table row for each block. Level 3 gained about 3% at best.

| zstd level 1, block of | Times smaller | MB/s | One block, µs |
|---|--:|--:|--:|
| 4 KiB | 3.22 | 321 | 5.8 |
| 8 KiB | 3.56 | 409 | 8.3 |
| **16 KiB** | 3.75 | 463 | 12.7 |
| 64 KiB | 4.15 | 593 | 31.3 |

16 KiB leaves some room above three times, and a block still costs less than a read from a disk. A dictionary would give 4 KiB about the same ratio, but it is one more thing that can be lost.

## What goes into it

| Way | Verdict |
|---|---|
| A voter's segment files | Voters cut theirs at different entries, and the last file would wait for days on a quiet cluster. |
| Batches, as in a backup | A node cannot catch up from them: it needs terms, memberships and barriers too. |
| **Committed entries, laid out as a segment again** | Every voter makes the same bytes, and the existing copy takes them as they are. It costs a second pass, since the length must be known first. |

A short lag and large objects pull apart. So what is new goes up as a partial segment, and again as part of a full one. That uploads most entries two to four times, and needs the right to delete.
Without it a year would leave six million objects. `kestrel backup` is given only batches, so it numbers them itself, and a cluster cannot continue its archive.

## Who writes it

| Way | Against |
|---|---|
| The leader | It takes the cores and the disk that commits wait for, and a leader that cannot reach the bucket is still the leader. |
| A lease, or a manifest that is replaced by a conditional write | Not every compatible store has one, a lease needs clocks, and a manifest is one object whose loss loses all. |
| **Anyone, with names that say everything** | Each voter lists the bucket once an interval, while there are commits. |

A name holds both ends of its segment, so writing it twice changes nothing. A partial segment is deleted only for one object that holds all of it, which is a strict order, so no two writers can delete each
other's reason. Who uploads is then only a matter of thrift, and needs no message: a voter stands in when the archive is stuck. As a gain, each voter knows the lag at first hand.
The history's id is in every key, so the check that a place is empty may race without harm.

## Whom to believe about a checkpoint

A second voter's digest could have been stored beside it. But a restore reads every batch anyway, so it computes the digest itself, which needs no second voter and believes no stored number.
Checkpoints can then be managed loosely. Two voters may delete a file under each other, and the worst result is that an older checkpoint is used.

## An archive that vanishes

A share that is not mounted looks like a folder that is absent or empty. The uploader took that for a new archive,
filled the local disk, and reported a lag of seconds.

| Way | Verdict |
|---|---|
| Record in the log that there is an archive | A new voter would know too, but it takes a new entry format. |
| Refuse a folder on the disk of the data | Trials and tests have it there, and the root disk usually is another one. |
| **Never create the folder** | It covers a first start and a new voter, unless the folder is the mount point. |
| **A note in each data folder** | It covers mount points and buckets too, once the voter has seen the archive. |

## Repair from the archive

A peer is asked for entries only if it has the *anchor*, a later entry that the damaged log still proves. The names in
an archive could claim as much, but a repair writes its entries piece by piece, before it can see whether they lead to
the anchor. So `ArchivedEntries` follows the chain all the way there for each piece, and a whole segment is downloaded
about four times. Memberships, barriers and terms within the hole rest on checksums and on the hole's length, as they do
when they come from a peer. One thread makes all repairs, and a voter that returns should not wait behind a bucket. So
the archive is asked at every seventh attempt, and given up after three silent seconds.

## Figures

One machine, which others kept busy (a load average of 20 to 40 on 32 cores). Three voters, the load and SeaweedFS shared 8 cores. Each row is `bench onsale --connect … --rate 20000 --scale 0.1 --seconds 30 --warm-up 20`,
twice, which writes 13 MB of log a second. Checkpoints went up at most every 20 s. The lag was observed from outside, five times a second, from the heads and the archived position.

| | Appends a second | Bystanders' p99, ms | Lag p50, s | Longest lag, s | The uploader's threads, s of CPU |
|---|--:|--:|--:|--:|--:|
| No archive | 20,219; 20,147 | 28.0; 13.8 | | | |
| An S3 server | 20,158; 20,169 | 26.3; 24.7 | 3.3; 3.0 | 7.1; 6.2 | 5.4; 5.2 |
| That server, frozen | 20,146; 20,189 | 99.0; 20.8 | | the whole run | 0.0; 0.0 |

The lag that the voters reported was within 0.2 s of the observed one, at the median and at its longest. The tails vary too much on that machine to show a difference, or to rule one out.
In the run with 99 ms the archiver's threads used no time at all. Nothing was measured at the full rate, or against a distant bucket.

Later, a virtual machine of 8 cores that ran nothing else had three voters, the load and an archive in a folder. `bench
onsale --scale 0.1 --seconds 40 --no-floor` ran alternately without and with it, at 12,000 appends a second and with a
checkpoint at most every 20 s. Every audit passed. The archive took about 3% more processor time, and no cost in latency
showed.

| | Bystanders' median, ms | Their p99, ms | Longest gap, ms | Cores for 100,000 a second |
|---|---|---|---|---|
| No archive | 7.2; 7.3; 8.1 | 33; 30; 42 | 23; 20; 82 | 44.0; 41.5; 42.8 |
| A folder | 6.4; 8.0; 5.2 | 28; 32; 23 | 22; 25; 22 | 45.0; 42.6; 44.0 |

Then 8 million [imported](importing.md) events, which are 2,990 MB of log and 240 MB of index, with one voter. Single runs, each with a cold JVM:

| | |
|---|--:|
| In the archive | 517 MB of log, 202 MB of index |
| The first upload of the log | 16.3 s |
| `backup --check` | 6.3 s |
| `restore` from S3, with the index; then the start | 13.5 s; 5.0 s |
| `backup` to a folder, with its check | 29.1 s |
| `restore` from that folder, with no index; then the start | 8.1 s; 11.5 s |

So at this size the checkpoint saves next to nothing: fetching and checking it takes about as long as indexing does, while the index fits in memory. It is for logs whose index does not, where indexing
slows down and a scan does not, and that has not been measured. A restore writes the log on one thread, at about 350 MB/s, which would be seven hours for 9 TB.

## Evidence

`ArchiveTest`, `ArchiveRestoreTest` and `ArchiveCatchUpTest` run against SeaweedFS, a faulty bucket and a folder. With the uploader made to take the end of its disk for the end of the committed log, its test of a leader that is left alone fails.
Four fault runs with a read replica (`v3`, the last one with compression; 1, 3, 2 and 1.5 minutes) broke no promise, while 121 calls to the bucket stalled, 560 failed and 1,575 were damaged.
`ArchiveCheckTest` shows that the fault run's checks of the archive can fail. It tampers with a real archive, since a planted bug would cost the two minutes that an archive has to catch up.
A refused checkpoint is excused only if the run damaged a file of that name in that voter's index. Excusing it by any damage to an index would excuse every round, since each ends with some.

## Wrong guesses

- That of two segments which hold an entry, the one that goes further is the better. A voter with small segments then never saw its own full ones behind another voter's large partial one, and uploaded the
  first for ever. The seeded test with three uploaders did not notice, since it bounded nothing. It was found by reading.
- That a name which is not ours must stop everything, since it may be a damaged one. A stray file would then have stopped a restore. Now it must only be the same in two listings.
- That a replica on the loopback would wait for its copy. It had all the entries first, so the test slows its link.
