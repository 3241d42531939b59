package io.kestrel.index;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Reads every block of one table from the disk, apart from the database and its cache. */
final class TableCheck {
    private TableCheck() {}

    /**
     * RocksDB's own verification leaves out the partitions of a filter. It reads those only while opening a table, and
     * only if it has a filter policy and a cache to put them in. This cache is too small to keep any.
     */
    static void verify(String table) throws RocksDBException {
        try (var filter = new BloomFilter();
                var cache = new LRUCache(1, 0);
                var options = new Options()
                        .setTableFormatConfig(new BlockBasedTableConfig()
                                .setFilterPolicy(filter)
                                .setBlockCache(cache));
                var reader = new SstFileReader(options)) {
            reader.open(table);
            reader.verifyChecksum();
        }
    }
}
