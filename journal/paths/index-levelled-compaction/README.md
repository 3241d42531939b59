# Levelled compaction for the index

`levelled.patch` turns the index's tiered compaction back into levelled. It lost on the bytes it writes:
29.5 GB against 9.0 GB for 112M events. The figures are in [index-compaction.md](../../index-compaction.md).
It needs no spare room for one large merge, so it is worth another look where disk space is shorter than bandwidth.
RocksDB cannot lower a database's number of levels: start with an empty index folder.
