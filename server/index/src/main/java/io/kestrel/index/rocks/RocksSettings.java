package io.kestrel.index.rocks;

import com.sun.management.UnixOperatingSystemMXBean;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.ControlValues;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.EnvOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.StringAppendOperator;

/** How RocksDB is set up, and the native objects that takes. */
final class RocksSettings implements AutoCloseable {
    private static final long MIB = 1 << 20;
    /** Files are written back in steps this small, so that a sync of the log never queues behind a whole file. */
    private static final long WRITE_BACK_BYTES = MIB / 2;

    /** A merge fills this in about 10 ms, and meets the {@link MergeRate} only then. */
    private static final long MERGE_BUFFER_BYTES = MIB / 8;

    /** A partition of a filter or of a block index. One that is not cached then costs one page of the disk. */
    static final int METADATA_BLOCK_BYTES = 4096;

    /** A run can be cut into several files only if it has a level to itself. */
    static final int LEVELS = 24;

    /** For the log's segments, the peers and the runtime. */
    private static final int FILES_OF_OTHERS = 1280;

    /**
     * Opening a file reads all its filters, some megabytes, so those that look-ups ask must stay open: about 5,200 for 30
     * billion events with random keys. Two thirds of the process's limit are for clients' connections.
     */
    static final int MOST_OPEN_FILES = Math.clamp(processFileLimit() / 3 - FILES_OF_OTHERS, 2048, 16_384);

    private final Deque<AbstractNativeReference> owned = new ArrayDeque<>();

    final MergeRate mergeRate;
    final Options database;
    /** For a flush's postings. Every look-up asks each such file, and a filter in one piece answers in half the time. */
    final Options freshPostings;

    final Options readingBack;
    final EnvOptions newFiles;
    final IngestExternalFileOptions ingestion;
    final ReadOptions reads;
    final ReadOptions scans;

    RocksSettings(IndexOptions options) {
        NativeLibrary.load();

        mergeRate = new MergeRate(options.compactionBytesPerSecond());
        var joining = own(new StringAppendOperator(""));
        database = withTables(options, true)
                .setCreateIfMissing(true)
                .setMergeOperator(joining)
                // A merge reads its files back, and compares them with what it meant to write, before it uses them.
                .setParanoidFileChecks(true)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setCompactionStyle(CompactionStyle.UNIVERSAL)
                // See Merges.
                .setDisableAutoCompactions(true)
                .setNumLevels(LEVELS)
                .setTargetFileSizeBase(options.fileBytes())
                .setRateLimiter(mergeRate.limiter)
                .setWritableFileMaxBufferSize(MERGE_BUFFER_BYTES)
                .setBytesPerSync(WRITE_BACK_BYTES)
                // A start opens only some of the files, however many there are.
                .setMaxOpenFiles(MOST_OPEN_FILES)
                .setMaxFileOpeningThreads(options.threads())
                .setSkipStatsUpdateOnDbOpen(true)
                .setMaxManifestFileSize(16 * MIB)
                .setAllowFAllocate(false)
                // A merge has such a buffer for each of its runs, beside the cache.
                .setCompactionReadaheadSize(Math.clamp(options.cacheBytes() / 64, 64 << 10, 2 * MIB))
                // Nothing goes through the memtable.
                .setWriteBufferSize(MIB)
                // A flush of it would wait for merges, and on a full disk for ever.
                .setAvoidFlushDuringShutdown(true)
                .setInfoLogLevel(InfoLogLevel.ERROR_LEVEL)
                .setStatsDumpPeriodSec(0)
                .setMaxLogFileSize(MIB)
                .setKeepLogFileNum(2);
        // A filter that did not fit a shard of the cache would be read anew for each look-up.
        boolean inPieces = options.cacheBytes() < 4 * options.memtableBytes();
        // The first merge compresses them.
        freshPostings = withTables(options, inPieces)
                .setMergeOperator(joining)
                .setCompressionType(CompressionType.NO_COMPRESSION);
        readingBack = own(new Options())
                .setMergeOperator(joining)
                .setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));
        newFiles = own(new EnvOptions()).setBytesPerSync(WRITE_BACK_BYTES);
        ingestion = own(new IngestExternalFileOptions()).setMoveFiles(true).setWriteGlobalSeqno(false);
        reads = own(new ReadOptions());
        scans = own(new ReadOptions()).setFillCache(false);
    }

    private static long processFileLimit() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : Integer.MAX_VALUE;
    }

    /** Before the database is opened. */
    void tell(AbstractEventListener listener) {
        database.setListeners(List.of(own(listener)));
    }

    /** As text, since the Java classes lack the two checks of memory. */
    private Options withTables(IndexOptions options, boolean filtersInPieces) {
        var family = new Properties();
        // Each entry of a block in memory has a checksum, so neither a look-up nor a merge believes a bit that flips
        // there.
        family.setProperty("block_protection_bytes_per_key", "2");
        family.setProperty(
                "block_based_table_factory",
                String.join(
                                ";",
                                "block_cache={capacity=" + options.cacheBytes() + ";num_shard_bits="
                                        + shardBits(options.cacheBytes()) + ";high_pri_pool_ratio=0.5}",
                                // Leave block_size_deviation alone: it also shrinks the partitions of filters.
                                "block_size=" + ControlValues.BLOCK_BYTES,
                                "block_restart_interval=8",
                                "metadata_block_size=" + METADATA_BLOCK_BYTES,
                                "filter_policy=bloomfilter:10",
                                // A filter is asked for each of its keys before it is written.
                                "detect_filter_construct_corruption=true",
                                // Filters and block indexes grow with the log, so they are cut up and compete for the
                                // cache.
                                "index_type=" + (filtersInPieces ? "kTwoLevelIndexSearch" : "kBinarySearch"),
                                "partition_filters=" + filtersInPieces,
                                "cache_index_and_filter_blocks=true",
                                "cache_index_and_filter_blocks_with_high_priority=true",
                                // Every look-up asks each of the newest files, which are few and small.
                                "pin_l0_filter_and_index_blocks_in_cache=true",
                                "pin_top_level_index_and_filter=true")
                        .transform(all -> '{' + all + '}'));
        ColumnFamilyOptions parsed = ColumnFamilyOptions.getColumnFamilyOptionsFromProps(family);
        return own(new Options(own(new DBOptions()), own(Objects.requireNonNull(parsed, "RocksDB refuses an option"))));
    }

    /** A shard must hold the filter of any file, also one that a larger node wrote, or each look-up reads it anew. */
    private static int shardBits(long cacheBytes) {
        return Long.numberOfTrailingZeros(Long.highestOneBit(Math.clamp(cacheBytes / (8 * MIB), 1, 64)));
    }

    private <T extends AbstractNativeReference> T own(T object) {
        owned.push(object);
        return object;
    }

    @Override
    public void close() {
        while (!owned.isEmpty()) owned.pop().close();
        mergeRate.close();
    }
}
