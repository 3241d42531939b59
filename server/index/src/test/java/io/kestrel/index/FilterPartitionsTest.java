package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.KeyRange;
import io.kestrel.index.encoding.ControlValues;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.rocks.OutdatedFiles;
import io.kestrel.index.rocks.RocksStore;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlCodec;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.model.Event;
import io.kestrel.model.Limits;
import io.kestrel.model.Rule;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.PerfLevel;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.StringAppendOperator;

/** What look-ups read, in files of this release and in those of the one before. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FilterPartitionsTest {
    private static final IndexOptions OPTIONS = IndexOptions.SMALL.withMemoryBytes(64 << 20);
    private static final int KEYS = 200_000;
    private static final int PROBES = 2_000;
    /** The filter of the keys takes 250 KB. In tiny partitions it took twice as much of the cache. */
    private static final int CACHE_BYTES = 400 << 10;
    /** Each partition once, and data for one look-up in 100. */
    private static final int MOST_READS = 200;

    @TempDir
    Path folder;

    private ChainHead head = ChainHead.EMPTY;
    private long digest;

    @Test
    void aCacheWithRoomForTheFiltersSparesNewKeysTheirReads() {
        fill(KEYS, List.of());
        mergeAll();

        assertThat(readsForNewKeys()).isBetween(1L, (long) MOST_READS);
        try (var store = new RocksStore(folder, OPTIONS)) {
            assertThat(new OutdatedFiles(store).count()).isZero();
        }
    }

    @Test
    void theFilesOfAnExistingFolderAreRewrittenWhileItAnswers() throws RocksDBException {
        fill(KEYS, List.of());
        mergeAsThePreviousRelease(_ -> {});
        assertThat(readsForNewKeys()).isGreaterThan(3 * MOST_READS);

        try (var index = EventIndex.open(folder, OPTIONS, () -> Long.MAX_VALUE)) {
            var random = new SplittableRandom(1);
            Waiting.until("no file is outdated", () -> {
                int number = random.nextInt(KEYS);
                assertThat(index.view().lookUp(key(number))).isEqualTo(new KeyRange(number + 1, number + 1));
                return new OutdatedFiles((RocksStore) index.database()).count() == 0;
            });
        }

        assertThat(readsForNewKeys()).isLessThan(MOST_READS);
        ContentCheck.require(folder, OPTIONS, head, digest, () -> {});
    }

    @Test
    void closingDoesNotWaitForARewriteAndLosesNothing() throws RocksDBException {
        fill(KEYS, List.of());
        mergeAsThePreviousRelease(_ -> {});

        // At this rate even one buffer of the file would outlast the test.
        try (var index = EventIndex.open(folder, OPTIONS.withCompactionBytesPerSecond(200), () -> Long.MAX_VALUE)) {
            var store = (RocksStore) index.database();
            Waiting.until(
                    "it has begun",
                    () -> store.call(RocksDB::getLiveFilesMetaData).stream()
                            .anyMatch(LiveFileMetaData::beingCompacted));
        }

        try (var store = new RocksStore(folder, OPTIONS)) {
            assertThat(new OutdatedFiles(store).count()).isOne();
        }
        ContentCheck.require(folder, OPTIONS, head, digest, () -> {});
    }

    @Test
    void aMergeKeepsTheRulesOutOfTheBlockOfTags() {
        fill(1, wideRules());
        mergeAll();

        assertThat(bytesForTheLastType()).isLessThan(16_384);
    }

    @Test
    void rulesThatThePreviousReleaseStoredStayOutOfItToo() throws RocksDBException {
        fill(KEYS, wideRules());
        byte[] records = ControlCodec.encode(wideRules());
        mergeAsThePreviousRelease(rocks -> {
            rocks.put(
                    ControlValues.rulesKey(),
                    ByteBuffer.allocate(1 + records.length).put(1, records).array());
            for (int part = 0; part < 2; part++) rocks.delete(ControlValues.keyOfRulesPart(part));
        });

        try (var store = new RocksStore(folder, OPTIONS)) {
            Set<String> before = names(store);
            var outdated = new OutdatedFiles(store);
            assertThat(outdated.count()).isOne();
            outdated.rewriteOne();
            assertThat(names(store)).isEqualTo(before);
        }
        fill(1, List.of());
        mergeAll();

        assertThat(bytesForTheLastType()).isLessThan(16_384);
        ContentCheck.require(folder, OPTIONS, head, digest, () -> {});
    }

    private static Set<String> names(RocksStore store) {
        return store.call(RocksDB::getLiveFilesMetaData).stream()
                .map(LiveFileMetaData::fileName)
                .collect(Collectors.toSet());
    }

    private static List<ControlRecord> wideRules() {
        List<String> types = IntStream.range(0, Limits.RULE_TYPES)
                .mapToObj(number -> String.valueOf(1000 + number).repeat(Limits.NAME_BYTES / 4))
                .toList();
        return IntStream.range(0, 100)
                .<ControlRecord>mapToObj(number -> new ControlRecord.RuleAdded(
                        new Rule("promo-" + number, "promo:" + number, false, types, List.of(), 1)))
                .toList();
    }

    private static String key(long number) {
        var random = new SplittableRandom(number);
        return new UUID((random.nextLong() & ~0xF000L) | 0x4000, random.nextLong()).toString();
    }

    private void fill(int appends, List<ControlRecord> rules) {
        try (var index = EventIndex.open(folder, OPTIONS, () -> Long.MAX_VALUE)) {
            if (!rules.isEmpty()) index.add(Batch.seal(index.head(), 1, 0, List.of(), rules));
            for (int from = 0; from < appends; from += 1000) {
                long first = index.head().position();
                var batch = IntStream.range(0, Math.min(1000, appends - from))
                        .mapToObj(i ->
                                EncodedAppend.of(key(first + i), List.of(Event.of("Sold", "seat:" + (first + i)))))
                        .toList();
                index.add(Batch.seal(index.head(), 1, 0, batch, List.of()));
            }
            head = index.head();
            digest = index.view().end().digest().orElseThrow();
        }
    }

    private void mergeAll() {
        try (var store = new RocksStore(folder, OPTIONS.withCompactionBytesPerSecond(1 << 30))) {
            store.call(FilterPartitionsTest::mergeAll);
        }
    }

    private static boolean mergeAll(RocksDB rocks) throws RocksDBException {
        try (var all = new CompactRangeOptions().setBottommostLevelCompaction(BottommostLevelCompaction.kForce)) {
            rocks.compactRange(rocks.getDefaultColumnFamily(), null, null, all);
            return true;
        }
    }

    private interface Change {
        void make(RocksDB rocks) throws RocksDBException;
    }

    private void mergeAsThePreviousRelease(Change change) throws RocksDBException {
        try (var filter = new BloomFilter(10);
                var joining = new StringAppendOperator("");
                var options = new Options()
                        .setMergeOperator(joining)
                        .setCompressionType(CompressionType.LZ4_COMPRESSION)
                        .setCompactionStyle(CompactionStyle.UNIVERSAL)
                        .setNumLevels(24)
                        .setTableFormatConfig(new BlockBasedTableConfig()
                                .setBlockSizeDeviation(99)
                                .setBlockRestartInterval(8)
                                .setMetadataBlockSize(16384)
                                .setFilterPolicy(filter)
                                .setIndexType(IndexType.kTwoLevelIndexSearch)
                                .setPartitionFilters(true));
                var rocks = RocksDB.open(options, folder.toString())) {
            change.make(rocks);
            mergeAll(rocks);
        }
    }

    private long readsForNewKeys() {
        return afterARestart(rocks -> {
            long before = rocks.getPerfContext().getBlockReadCount();
            for (int i = 0; i < PROBES; i++)
                assertThat(rocks.get(Name.key(key(-1 - i)).bytes)).isNull();
            return rocks.getPerfContext().getBlockReadCount() - before;
        });
    }

    private long bytesForTheLastType() {
        return afterARestart(rocks -> {
            long before = rocks.getPerfContext().getBlockReadByte();
            assertThat(rocks.get(Name.type("Sold").bytes)).isNotNull();
            return rocks.getPerfContext().getBlockReadByte() - before;
        });
    }

    private long afterARestart(RocksStore.Call<Long> counting) {
        try (var store = new RocksStore(folder, OPTIONS.withCacheBytes(CACHE_BYTES))) {
            return store.call(rocks -> {
                rocks.setPerfLevel(PerfLevel.ENABLE_COUNT);
                return counting.on(rocks);
            });
        }
    }
}
