package io.kestrel.index.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ChecksumType;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.TableProperties;

/** Our reader of tables is held against RocksDB, which writes them. */
class TableFileTest {
    @TempDir
    Path folder;

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNewFileReadsBackAsItWasWrittenAndIsProved(boolean ofPostings) throws RocksDBException {
        NavigableMap<byte[], byte[]> written = entries(30_000, 200);
        written.put(new byte[] {5, 1}, new byte[3 << 20]);
        IndexFolder.prepare(folder);
        try (var store = new RocksStore(folder, IndexOptions.SMALL)) {
            List<String> paths = new ArrayList<>();
            store.discardNewFiles();
            try (SortedFile file = ofPostings ? store.newPostingsFile("a.sst") : store.newFile("a.sst")) {
                for (var entry : written.entrySet()) {
                    if (random.nextBoolean()) file.put(entry.getKey(), entry.getValue());
                    else file.append(entry.getKey(), entry.getValue());
                }
                file.finish(paths);
            }

            NavigableMap<byte[], byte[]> read = store.readNewFile(paths.getFirst(), TableFileTest::all);

            assertThat(read.keySet().toArray()).isEqualTo(written.keySet().toArray());
            assertThat(read.values().toArray()).isEqualTo(written.values().toArray());
            store.ingest(paths);
            assertThat(isProved(store.call(RocksDB::getLiveFilesMetaData).getFirst()))
                    .isTrue();
        }
    }

    /** The table has no checksums, so each flip stands for one that came before them. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void whicheverBitFlipsAProvedTableHidesNoEntryFromALookUp(boolean partitioned)
            throws RocksDBException, IOException {
        NativeLibrary.load();
        try (var filter = new BloomFilter(10);
                var options = new Options()) {
            options.setCreateIfMissing(true)
                    .setCompressionType(CompressionType.NO_COMPRESSION)
                    .setMaxFileOpeningThreads(1)
                    .setTableFormatConfig(new BlockBasedTableConfig()
                            .setChecksumType(ChecksumType.kNoChecksum)
                            .setFilterPolicy(filter)
                            .setBlockSize(128)
                            .setBlockRestartInterval(3)
                            .setMetadataBlockSize(80)
                            .setNoBlockCache(true)
                            .setPartitionFilters(partitioned)
                            .setIndexType(partitioned ? IndexType.kTwoLevelIndexSearch : IndexType.kBinarySearch));
            LiveFileMetaData table;
            TableProperties sizes;
            try (var rocks = RocksDB.open(options, folder.toString())) {
                for (var entry : entries(100, 6).entrySet()) rocks.put(entry.getKey(), entry.getValue());
                rocks.compactRange();
                table = rocks.getLiveFilesMetaData().getFirst();
                sizes = rocks.getPropertiesOfAllTables().values().iterator().next();
            }
            Path path = Path.of(folder.toString(), table.fileName());
            byte[] sound = Files.readAllBytes(path);
            int proved = 0;
            int flips = (int) (sizes.getDataSize() + sizes.getFilterSize() + sizes.getIndexSize());
            for (int at = 0; at < flips; at++) {
                byte[] flipped = sound.clone();
                flipped[at] ^= (byte) (1 << random.nextInt(8));
                Files.write(path, flipped);
                if (!isProved(table)) continue;
                proved++;
                try (var rocks = RocksDB.openReadOnly(options, folder.toString());
                        var scan = rocks.newIterator()) {
                    for (scan.seekToFirst(); scan.isValid(); scan.next())
                        assertThat(rocks.get(scan.key())).as("byte %d", at).isEqualTo(scan.value());
                }
            }
            assertThat(proved).isBetween(100, flips - 500);
        }
    }

    private boolean isProved(LiveFileMetaData table) {
        return TableProof.of(folder, table, () -> {}).holds();
    }

    private NavigableMap<byte[], byte[]> entries(int count, int mostBytes) {
        NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
        while (entries.size() < count) entries.put(bytes(mostBytes), bytes(mostBytes));
        return entries;
    }

    /** Of few letters, so that keys share prefixes and blocks shrink. */
    private byte[] bytes(int most) {
        byte[] bytes = new byte[1 + random.nextInt(most)];
        for (int i = 0; i < bytes.length; i++) bytes[i] = (byte) (85 * random.nextInt(4));
        return bytes;
    }

    private static NavigableMap<byte[], byte[]> all(IndexStore.Entries entries) throws RocksDBException {
        NavigableMap<byte[], byte[]> all = new TreeMap<>(Arrays::compareUnsigned);
        for (; entries.key() instanceof byte[] key; entries.next()) all.put(key, entries.value());
        return all;
    }
}
