# A copy of a running node could forget idempotency keys

A review found it by reading. A copy may take RocksDB's files first, and `index/keys/` two flushes later. A start on it replayed and kept
the journals of both flushes, since extra keys do no harm. But a manifest claims that its pages hold all keys up to the start of the first
journal that is kept. A page that was then built from the older RocksDB lacked the first journal's keys and was clean, so that journal was dropped, and the
manifest claimed its end. If the node flushed at that same position and restarted before it saved again, it believed the filter, which missed those keys. A repeated append would have
committed twice. Flushes lie on a grid of positions, so meeting the same one is not far-fetched.

## Fix

A start keeps only the journals that lead to RocksDB's checkpoint (`FilterLoader.journalsTo`).

## Test

`KeyFilterTest.journalsThatAreAheadOfRocksDbNeverVouchForAPageThatIsBuiltFromIt`. The seeded test beside it mixes the filter's files, and never sets RocksDB back.
