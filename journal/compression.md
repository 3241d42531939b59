# Compressing old segments

## The problem

At 30 billion events the log takes 12 TB on every voter, and most of it is text that nobody will read again.

## What compression gives

64 MB of a sealed segment of the benchmark's events, on one core of a busy machine:

| | Ratio, 300 bytes of data | Ratio, 16 bytes | Compress, MB/s | To read one event, µs more |
|---|---|---|---|---|
| LZ4, 4 KiB blocks | 2.3 | 2.0 | 480 | 1.4 |
| LZ4, 64 KiB | 2.6 | 2.2 | 600 | 19 |
| Zstandard 1, 4 KiB | 3.1 | 2.6 | 190 | 8 |
| Zstandard 1, 16 KiB | 3.6 | 2.9 | 280 | 18 |

The data flatters it: the seats of one order carry the same bytes. A first try gave 5.1 in place of 3.6, because releases
also repeated their holds' data. Still, it pays: 12 TB would be 3 to 5. The question is who should do it.

## The first options

24 sealed segments, 3.2 GB, on a machine of 8 cores. Btrfs lay in a file on the ext4 disk, which accounts for part of its
slower reads. Three rounds of 1,500 reads through `SegmentLog`, each with an empty page cache.

| | On disk | One cold event, median / p99 µs | In order, MB/s |
|---|---|---|---|
| ext4 | 3,150 MiB | 122 to 134 / 213 to 271 | 1,426 |
| Btrfs | 3,150 MiB | 256 to 322 / 460 to 894 | 849 to 894 |
| **Btrfs, after `btrfs filesystem defragment -czstd`** | 903 MiB | 324 to 383 / 720 to 1,124 | 874 |

That took 18 s of processor time, which at the peak's 80 MB/s would be 0.45 of a core.

| | In Kestrel | **In the file system** |
|---|---|---|
| Disk | 2.3 to 3.6 times less | 3.5 times less |
| Processor | 0.2 to 0.4 of a core at the peak, and a pass to verify | 0.45, or none at the peak if it is done at night |
| A cold event | 1 to 19 µs more | About 70 µs more |
| Catching up | Could send the stored bytes | The same gain, from [compressing on the link](catching-up.md) |
| One flipped bit | Costs a block, with every entry in it | Costs an extent of 128 KiB, which cannot be read |
| Repair | Cannot overwrite in place: each repair unpacks the segment first, and needs the room for that | As now |
| Risk | Every replica deletes the synced bytes of every sale, and trusts the same new code for the copy | A swap that many others rely on |

## The first choice, since reversed

Building it would win some 60 µs on a cold read, and the choice of file system. It would cost a second format for the one
thing that cannot be replaced, with its own crash-safe swap, repair and fault runs. The disk is won either way. So the link is
compressed, where a mistake is caught by a checksum and sent again, and the segments are not.

Not measured: appends on Btrfs, whose syncs are reputed to be slower, the fault runs on it, and ZFS.

## Why it was reversed

A disk of 20 TB fills in 21 hours of the peak, few operators choose their file system for one program, and the archive needed a compressed form
that can be read in ranges anyway. With that form built, what remained was the swap, the repair and their tests.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The file's name | The same. The first bytes tell the forms apart, and one rename swaps them. | Another suffix: a crash leaves both files or, with careless syncs, neither, and every listing, copy and check must pick. The price is one more small read when a file is opened. |
| Offsets | Those of the plain form, so the `.offsets` file and every check stay as they are | Offsets of blocks: a second offset index, for 2% of the size |
| Repair and truncation | Make the file plain, with zeros for damaged blocks, and go on as before. The redo record does it before each write, so no caller can forget. | Patching blocks: a new block has another length, so the file is rewritten anyway, by a second repair path |
| Proof before the swap | Read the synced draft past the page cache, and follow the hash chain from the log's head before it to its head after it | Comparing bytes with the old file: that would also pass a damaged or foreign one, and seal it under new checksums |
| Copying | The stored bytes | The plain bytes: a new node would need 12 TB to join voters that use 3.3 |
| Older releases | A new entry format, although no entry changes | A mark of its own in the folder: a node would close the way back by itself, during a trial that `--max-entry-format` is meant to keep open |
| Age | The file's time of change | The events' timestamps: imported, copied and just repaired segments would all count as old at once |

## Measurements

One voter took `bench onsale --scale 0.2 --seconds 80 --warm-up 10`, with `--segment-mib 128 --compress-after-minutes 0`. It compressed nothing during the run. It began half a
minute after the run, and did seven segments in about 12 s. Its nine finished segments, with 3.1 million events, were then read through `SegmentLog` in both forms,
on 4 cores of a machine with a load average of 36. Each row has three rounds.

| | Plain | Compressed |
|---|---|---|
| Segments, MB | 1,208 | 322, or 3.75 times less |
| With their offset indexes | 1,234 | 348, or 3.54 times less |
| A random event from the page cache, median / p99 µs, of 50,000 | 2.4 to 3.4 / 4.4 to 5.3 | 16 to 19 / 40 to 42 |
| With the page cache emptied, of 500 | 178 to 206 / 530 to 704 | 233 to 251 / 781 to 1,132 |
| In order, MB/s | 989 to 1,179 | 742 to 809 |
| A scrub with no pauses, MB/s of the plain form | 623 to 800 | 517 to 567 |

With no pauses, compressing and checking ran at 179 MB/s, and took 4.6 s of a core for each GB. Making a segment plain again took 0.5 s.

### The cost to appends

Three voters with 10 million earlier events each, and the load, shared a virtual machine of 8 cores and its disk. `bench
onsale --connect … --scale 0.04 --seconds 30 --no-floor` makes 4,800 appends a second, which is near the most that
counts as quiet. It ran alternately with `--no-compression`, and while all three voters compressed. Each of them freed
about 25 MB a second throughout. Every audit passed.

| | Bystanders' median, ms | Their p99, ms | Longest gap, ms |
|---|---|---|---|
| No compression | 4.3; 5.7; 4.2 | 15; 20; 19 | 21; 32; 22 |
| All three compress | 7.1; 6.4; 5.0 | 27; 22; 19 | 24; 25; 35 |

That is 1.4 ms more at the median and a p99 a quarter higher, on average, and only in quiet times. Nothing was changed
for it. A node that is short of space also compresses during a rush, and that has not been measured.

## Do the tests have teeth?

| Left out on purpose | What failed |
|---|---|
| The sync of the compressed draft | `LogSimulationTest` and three of `CompressedSegmentTest` |
| The check of the draft | Two of `CompressedSegmentTest`. The simulation did not notice, since a peer repairs whatever was damaged. |
| The sync of the plain draft | Both |
| Making the last segment plain at a start | `LogSimulationTest` |

`torture` passed with seed 993937389 (2.5 minutes of damage, full disks and power cuts, two of them during a compression) and with seed 732170333 (4 minutes of all faults, with two read replicas).

## A wrong guess

Looking at the segments once a minute seemed often enough. On a volume with 161 MB free, `bench onsale --scale 0.02` filled it between two looks, and 9,405 calls got no answer.
Now the thread that samples the free space wakes the compression when less than a tenth is left. The same run then compressed 11 segments under load, and answered every call.
This was checked by hand. `ShortOfSpaceTest` covers the waking.

## When the disk will be full

The forecast watches the volume's free space, and not the log's growth, so that the index, compression and other programs' files all count. It fits a line
to the last hour by least squares. Compactions make the free space a sawtooth, so comparing only the two ends of the hour would mislead.
