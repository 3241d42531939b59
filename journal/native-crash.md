# Two builds of Zstandard in one process

Three times [a node crashed](fault-runs.md#crashes-in-native-code) in the C library, a few seconds after its start. A freed block's first word had become zero.

## The cause

From 1.5.7-18 on, zstd-jni calls Zstandard through Java's foreign function interface. It asks the class loader for each function by its C name, once, when it is first used.
The class loader searches every library that it has loaded, in an order that depends on their temporary file names. RocksDB's library exports a Zstandard of its own, under the same names.

The look-ups take about 300 ms, and a node opens its index while it first compresses or reads a compressed segment. If RocksDB arrived in the middle and sorted first, the earlier functions came from zstd-jni and the later ones from RocksDB.
Both are Zstandard 1.5.7, but they were built differently: zstd-jni's `ZSTD_createDCtx` allocates 95,976 bytes, and RocksDB's context has 95,992. RocksDB's `ZSTD_decompressBegin` stores a zero at offset 95,984.
That skips the allocator's header, and lands on the first word of the next block. For the rest of that process, every decompression did so again.

Builds from `10d5b876` until `64f1919c` have the bug. No check found a wrong answer, but the next block could be one in use by the index, so one was possible. One of the three nodes had just missed a block of postings.
No other log that was kept has that message, so it was probably the same bug. That is not proven.

## How it was found

A build for debugging restarted each node within its process every few seconds, and scrubbed without rest. One of its nodes aborted, and left a core dump.
The damaged block had another size this time, and lay directly behind a decompression context. The two libraries' machine code gave the two sizes.

The wrong guesses all began at the victim:

- **A use after free as the index closes.** Closing only ends threads, and the C library walks a thread's freed blocks when it ends. The damage was older.
- **The size of the block.** It was 656 bytes twice, which is also the size of RocksDB's log writer. That was chance.
- **TLS.** It plays no part in the cause.
- **More restarts within a process.** What counts is how a process starts. Over 1,500 such restarts gave one crash.

The earlier allocators guarded the victim's size, or checked a block's end only when it was freed, and contexts are kept.

## The choice

| Option | For | Against |
|---|---|---|
| **zstd-jni 1.5.7-17, the last that uses only JNI** | It neither exports nor looks up the C names, so no order of loading matters. | It cannot be upgraded for now. 1.6.0-1 still asks the class loader. |
| Finish the look-ups before loading RocksDB | Keeps the newer release. | It holds only while the look-ups are made all at once, and nobody else loads RocksDB. |
| A class loader for zstd-jni alone | Keeps the newer release. | Every call needs a bridge. |

On a block of 16 KiB, in two runs each on a busy machine, 1.5.7-28 took 44 and 48 µs to compress and 17 and 18 µs to decompress. 1.5.7-17 took 46 and 49, and 18 and 19. Their frames were the same.
The first use takes 50 ms of a core instead of 300.

`CompressedFileTest.zstdWorksWithoutTheNamesThatRocksDbExportsToo` fails with 1.5.7-28, and so will stop an upgrade that brings the names back.

## Before and after

A small program compressed and decompressed one block, while another thread loaded RocksDB at a random moment in the first 700 ms. It ran under an allocator that puts an unmapped page behind each block.

| zstd-jni | Processes | Wrote past a context |
|---|--:|--:|
| 1.5.7-28 | 3,000 | 19, each at offset 95,984 in RocksDB's `ZSTD_decompressBegin` |
| 1.5.7-17 | 3,000 | 0 |

With the load in the first 300 ms, 600 processes on 1.5.7-28 showed nothing. Nor did 330 starts of real nodes without load under that allocator, half of them on each release.

`--secure --replicas 2 --seed 251366668` on `5cb5d9a0` had crashed in 3 of 9 rounds. With nothing changed but this jar, it passed 7 of 7. At the old rate that would happen by luck once in 17 times, so the table is the stronger evidence.
