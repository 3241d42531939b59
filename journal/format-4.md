# The outline of entry format 4

**The problem.** Six changes each need new bytes in the log: chained entries, compressed batches, amounts, follow-ups, consumers and the
writer's name. A format can never be dropped once it is released, so they share one. It may change freely until then. This is the plan that
they agree on; a part that is not built yet says so.

| Part | Where it goes | State |
|---|---|---|
| The chain of all entries | A link in each record's header. See [the entry chain](entry-chain.md). | Built |
| The anchor of the earlier log, and the archive's identity | Named notes of a barrier, so that no new kind of entry is needed | Built |
| A history's ancestors and fork points | Beside the log, in the folder's identity, since a vouch is made with no leader to commit it | Built |
| Compressed blocks of events | The batch, below | Planned |
| Amounts | A field of the event | Planned |
| Keys, the writer's name, follow-ups, receipts | The batch's private section | Planned |
| Closed keys, rules, the end of a follow-up, consumers and their acknowledgements | Control records, in the private section | The first two are built, uncompressed |

## A batch

    hash:16 version:4 eventCount:4 previousHash:16 firstPosition:8 term:8 timestamp:8     as in formats 1 to 3
    blockCount (eventCount plainBytes storedBytes checksum:4)*                            the directory
    block*                                                                                zstd 1; about 20 appends each
    private section                                                                       zstd 1; its sizes and checksum are the directory's last row

    block   = (length endsAppend event)*          event is the protobuf encoding of kestrel.v1.Event
    private = (key eventCount writer [followUp] [receipt])* controlRecord*

- **The header stays,** so a release tells a newer batch from a damaged one, and the chain of batches runs through all formats.
- **The hash covers the plain bytes,** so they can be compressed again. The entry's link covers that hash, and neither the stored bytes nor their length.
- **Only the leader compresses.** Every node stores its bytes, so records stay equally long everywhere and can be repaired in place.
- **A block holds only what any reader may see.** It can then go to a subscriber as it is stored.
- **An event is stored as the wire has it,** so a front checks and copies it, and a read wraps it. One that is not in the canonical
  order, or repeats a tag, is encoded again at the front. Amounts are then just a new field.
- **An event has no header.** Its 16 bytes were a length, a checksum and the batch's timestamp. A block's checksum is mixed with its first
  position and the timestamp, as an event's was, so a block that is read from the wrong place still fails.
- **A block that would not shrink is stored plain,** which its two equal sizes say. An event over 16 KiB has a block to itself.

## Options

| | Why not |
|---|---|
| One frame for the batch | It saves 8% more (155 bytes an append against 168, in the prototype), but one old event would cost the whole batch. |
| Compressing at the front, and storing that | Declined appends would stay in the log, and the frames are small: 274 to 328 bytes for one append. |
| A dictionary | It helps only lone appends (179 bytes against 274), and is one more thing that must never be lost. |
| Keeping today's event record inside the blocks | Each event is then transcoded twice, and no client could take a block as it is. |
| New kinds of entry for the anchor and the archive | Each kind touches recovery, repair, the archive and the replica tree. A note touches none. |
