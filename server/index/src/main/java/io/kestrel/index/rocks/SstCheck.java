package io.kestrel.index.rocks;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.Status;

/** Reads every block of one table from the disk, apart from the database and its cache. */
final class SstCheck {
    private SstCheck() {}

    /** Goes round the page cache, which would hide a bad disk, and lose the blocks that look-ups need. */
    static void verify(String table) throws RocksDBException {
        try {
            verify(table, true);
        } catch (RocksDBException e) {
            if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption) throw e;
            // Not every file system has direct I/O.
            verify(table, false);
        }
    }

    /**
     * RocksDB's own verification leaves out the partitions of a filter. It reads those only while opening a table, and
     * only if it has a filter policy and a cache to put them in. This cache is too small to keep any.
     */
    private static void verify(String table, boolean direct) throws RocksDBException {
        try (var filter = new BloomFilter();
                var cache = new LRUCache(1, 0);
                var options = new Options()
                        .setUseDirectReads(direct)
                        .setTableFormatConfig(new BlockBasedTableConfig()
                                .setFilterPolicy(filter)
                                .setBlockCache(cache));
                var reader = new SstFileReader(options)) {
            reader.open(table);
            reader.verifyChecksum();
        }
    }
}
