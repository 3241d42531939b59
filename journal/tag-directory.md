# A directory of tag summaries

## The problem

On [the aged model](aged-model.md) a cold tag cost over 100 µs. RocksDB asks a filter in each of a dozen runs, and unpacks a block in each
that has a piece of the tag's tail. The filter of all tags had given up at that size, so even an unused tag cost over 30 µs.
A prototype had shown that one sorted file of counts costs a read and little else. It had no upkeep, recovery or audit.
[The manual](../docs/tag-summaries.md) says what was built.

## Options

Only the last two rows were measured against each other. The others were decided on paper.

| Question | Not chosen | Chosen, and why |
|---|---|---|
| What an entry holds | The tag's whole summary, so that the newest wins and a look-up is always one read. Every voter would have to read each cold tag at each flush. | What its own stretch of the log adds. A flush reads nothing, and a fan who has come back lately costs a second read. |
| Applying something twice | A position in each entry; a manifest beside RocksDB's | A run is named for the two checkpoints that it lies between, and joins the chain only at its end. Writing it twice leaves one file. The cache skips a memtable if its entry's newest position is in it. |
| A crash | Catching up from the postings. They are sorted by name, so any gap costs a scan of them all. | The run is synced before the ingestion. A start keeps what leads back from the checkpoint, which also disposes of what another release or history has left. |
| Merging | Tiers throughout: a fan would lie in three to five large runs. Levels throughout: about 9 rewrites at each of five. | Tiers of four under one large run. A simulation of 75,000 flushes with no tag used twice rewrote each entry 12.7 times. |
| Building | A snapshot, and a join of tails with sealed blocks. It would keep replaced files on the disk for hours. | A scan of the tails with no snapshot, and a seek where a type's last event is not in the tail. The audit and older views use the same code. |
| Copying | Sending the files with the index. The receiver would have to audit them, which costs as much as building. | Building again |
| A failed checksum | Replacing the whole index, which takes the node out for hours | Only the directory goes. A wrong summary under a right checksum does replace the index. |
| Unused tags | Leaving them out of the cache | They are cached. A seat is read and then held, and on a long log its new run is not in memory. |
| The cache of summaries | [Buckets of 384 bytes](paths/tag-directory/BucketCache.java) with records end to end: 1.4 µs an append to keep up | A ring with buckets of one line, changed in place: 1.1 µs. One run each, from a profile's samples. We had expected half. |
| Reading | `O_DIRECT`: 32.2 to 32.8 µs of processor time for a cold page. `FADV_RANDOM`: 32.0 to 33.4. | Plain reads: 32.5 to 32.9. |

A summary also has the tag's last position but one, since a read of the latest event asks for two to tell whether it was cut short. A flag in each
row is kept free for a sum of amounts.
