# Kestrel does not compress its segments; a file system can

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

## Options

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

## The choice

Building it would win some 60 µs on a cold read, and the choice of file system. It would cost a second format for the one
thing that cannot be replaced, with its own crash-safe swap, repair and fault runs. The disk is won either way. So the link is
compressed, where a mistake is caught by a checksum and sent again, and the segments are not.
[Capacity](../docs/capacity.md#a-smaller-disk) says how to have the file system do it.

Not measured: appends on Btrfs, whose syncs are reputed to be slower, the fault runs on it, and ZFS.
