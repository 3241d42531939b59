# Entry format 4: compressed batches

**The problem.** An on-sale event took 394 bytes in the log, against a target of 120. The leader sent those bytes to every follower, and
every node wrote them and cached them. An hour later, if it was quiet, each node compressed them again by itself. An import or a restore of
30 billion events needed 12 TB to end up with 3.3. Each event was also transcoded twice: from protobuf into the log's record, and back.

A format can never be dropped once it is released, so all changes that need new bytes share this one.

| Part | Where it goes | State |
|---|---|---|
| The chain of all entries | A link in each record's header. See [the entry chain](entry-chain.md). | Built |
| The anchor of the earlier log, and the archive's identity | Named notes of a barrier, so that no new kind of entry is needed | Built |
| A history's ancestors and fork points | Beside the log, in the folder's identity, since a vouch is made with no leader to commit it | Built |
| Compressed blocks of events; keys, closed keys and rules | The batch, below | Built |
| Amounts | A field of the event | Planned |
| The writer's name | A field of the block. See [scopes](scopes.md). | Built |
| Follow-ups, receipts | Optional parts of an append in the private section, each with a flag | Planned |
| The end of a follow-up, consumers and their acknowledgements | Control records | Planned |
| Which events end an append, for readers | A third field of a block | Planned |

## A batch

    hash:16 version:4 eventCount:4 previousHash:16 firstPosition:8 term:8 timestamp:8     as in formats 1 to 3
    block*                                                                                about 12 KiB of events each, and 64 events at most
    block                                                                                 of no events: the private section

    block   = length:4 checksum:4 timestamp:8 firstPosition:8 eventCount:4 plainBytes:4 content
    content = one frame of zstd 1, or the plain bytes if it is as long as those
    events  = ([0x10 timestamp] 0x0A length event)*       event is a kestrel.v1.Event; only imports have the timestamps
    private = appendsBytes (flags [skippedEvents] eventCount keyLength key)* controlRecord*

- **The header stays,** so the chain of batches runs through all formats.
- **The hash covers the plain bytes.** The serial thread can then seal the next batch before this one has been compressed.
- **Only the leader compresses.** Every node stores its bytes, so records stay equally long everywhere and can be repaired in place. Imports
  are the exception, since voters run them on their own. A test pins their bytes, so that a new zstd cannot change them unnoticed.
- **The leader decompresses each block, and compares, before it proposes.** Followers acknowledge an entry before they unpack it, so a bad
  frame would otherwise be committed, and stop every node. The leader then applies the plain bytes that it has.
- **A block holds only what any reader may see,** and is a protobuf message, so it goes to a subscriber as it is stored.
- **A block stands alone.** The offset index keeps its 8 bytes an event, which now name the event's block. One read gives the block with its
  position, timestamp and checksum. The top bit of the length tells it from an earlier format's record, so old offset indexes stay valid.
- **Readers see one form,** the plain block. An event of an earlier format is transcoded into a block of one.

## Measurements

[`BatchCosts`](paths/format-4/BatchCosts.java) takes 24,000 appends of the on-sale's past, of 1.7 events and 650 plain bytes each, through
each step. Times are the thread's own, the best of 2 to 8 rounds, on a busy machine; they differ by about 15% between runs. Bytes include the
record's header, but not the offset index.

Batches of 120 appends:

| Blocks | Bytes an event | Pack, µs an append | Unpack, µs an append | Unpack one block, µs |
|---|--:|--:|--:|--:|
| Format 3 | 388 | | | 1.2, for one event |
| 4 KiB | 108.7 | 3.16 | 1.37 | 9.1 |
| 8 KiB | 98.3 | 2.58 | 0.91 | 10.9 |
| **12 KiB** | **94.8** | **2.05** | **0.82** | **14.2** |
| 16 KiB | 93.0 | 2.30 | 0.63 | 15.2 |
| 64 events, about 24 KiB | 87.2 | 1.95 | 0.66 | 17.7 |
| 16 KiB, zstd -1 | 125.0 | 1.62 | 0.54 | 12.0 |

The leader's comparison is not in that column, and costs one more unpacking. Adding and sealing take 0.64 µs an append on the serial thread,
of which SHA-256 is 0.4.

**The roofline** is zstd's own speed: 650 bytes at about 320 MB/s one way, and 800 the other. Only a weaker level is faster, and that misses
the size. `bench onsale --scale 0.25` gave **104 bytes an event**, offset indexes included, where it had 394. The leader sent each follower
176 bytes an append.

Small batches, in bytes an event. *Later* is once the segment has been [compressed as a whole](compression.md).

| Appends a batch | Compressed | and later | Plain | and later | Pack and unpack, µs an append |
|--:|--:|--:|--:|--:|--:|
| 1 | 312 | 206 | 518 | 162 | 11.2 |
| 2 | 211 | 157 | 449 | 131 | 6.8 |
| 4 | 151 | 125 | 415 | 114 | 4.5 |
| 8 | 119 | 107 | 398 | 105 | 3.7 |
| 32 | 98.5 | 97.5 | | | 3.4 |
| 120 | 93.0 | 93.1 | | | 2.9 |

So a batch under 2 KiB is stored plain, and **the later compression of segments stays.** The plan was to delete it. But a quiet cluster's log
would then be twice as large, and an upgraded cluster's last plain segments would stay so. It now samples eight blocks of a segment, and
skips one that would not shrink by an eighth. The archive's blocks and the peers' LZ4 frames stay for the same reason.

## What went wrong

Much code took an entry's length for its cost. A megabyte of zeros is now 50 bytes.

| Took stored bytes for | Now |
|---|---|
| A bound on a segment's events, whose offsets are on the heap | A segment also ends at one event for each 32 bytes of its size. Repairs and copies keep to that. |
| The memory of recent batches | `Batch.heapBytes` |
| The memory of batches that wait for the disk | [They stay packed](bugs/compressible-events-fill-a-replicas-heap.md) |
| The work of checking a segment | [It also ends by its plain size](bugs/a-segment-holds-any-amount-of-plain-data.md) |
| The size of a page, an export or a look ahead | `Batch.plainBytes` |
| What a small heap must take turns for | Content over 1.25 MiB is never compressed, and a batch over 1 MiB keeps one unpacked block. So a reader needs little more than the payload. |
| A large entry or a long log, in some twenty tests | They use data that does not compress. |

The first writer of the earlier layout, for a cluster that is being upgraded, packed a batch and read it back. That took 9.2 µs an append on
the serial thread, more than there is at the full rate. Transcoding in place takes 1.3.

## Options

| | Why not |
|---|---|
| One frame for the batch | It saves 8% more (155 bytes an append against 168, in the prototype), but one old event would cost the whole batch. |
| A directory of the blocks at the batch's start, as first planned | One old event would take a second read, or a new layout of the offset index. A header on each block costs a byte an event. |
| Compressing at the front, and storing that | Declined appends would stay in the log, and the frames are small: 274 to 328 bytes for one append. |
| A dictionary | It helps only lone appends (179 bytes against 274), and is one more thing that must never be lost. |
| Keeping the earlier event record inside the blocks | Each event is then transcoded twice, and no client could take a block as it is. |
| New kinds of entry for the anchor and the archive | Each kind touches recovery, repair, the archive and the replica tree. A note touches none. |
| An offset index with a row for each block | Not tried. It would save 7 of the 104 bytes, but needs a search where there is now one read. |
| Compressing a batch's blocks on several threads | Not tried. It could take 0.3 ms off a commit, for more hand-overs. |
