package io.kestrel.index.rocks;

import com.sun.management.UnixOperatingSystemMXBean;
import io.kestrel.index.api.IndexOptions;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Deque;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;
import org.rocksdb.ReadOptions;
import org.rocksdb.StringAppendOperator;

/** How RocksDB is set up, and the native objects that takes. */
final class RocksSettings implements AutoCloseable {
    private static final long MIB = 1 << 20;
    /** Files are written back in steps this small, so that a sync of the log never queues behind a whole file. */
    private static final long WRITE_BACK_BYTES = MIB / 2;

    private static final long RATE_REFILL_MICROS = 10_000;

    /** Each file of a flush counts as a run, though a look-up asks only one of them. */
    private static final int MAX_SORTED_RUNS = 20;
    /** A run can be cut into several files only if it has a level to itself. */
    private static final int LEVELS = 24;

    /** For the log's segments, the peers and the runtime. */
    private static final int FILES_OF_OTHERS = 1280;

    /**
     * Opening a file reads all its filters, some megabytes, so those that look-ups ask must stay open: about 5,200 for 30
     * billion events with random keys. Two thirds of the process's limit are for clients' connections.
     */
    static final int MOST_OPEN_FILES = Math.clamp(processFileLimit() / 3 - FILES_OF_OTHERS, 2048, 16_384);

    private final Deque<AbstractNativeReference> owned = new ArrayDeque<>();
    private final RateLimiter compactionRate;

    final Options database;
    /** For a flush's postings. Every look-up asks each such file, and a filter in one piece answers in half the time. */
    final Options freshPostings;

    final EnvOptions newFiles;
    final IngestExternalFileOptions ingestion;
    final ReadOptions reads;
    final ReadOptions scans;

    RocksSettings(IndexOptions options) {
        NativeLibrary.load();

        compactionRate = own(new RateLimiter(options.compactionBytesPerSecond(), RATE_REFILL_MICROS));
        BlockBasedTableConfig format = tableFormat(options);
        database = own(new Options())
                .setCreateIfMissing(true)
                .setMergeOperator(own(new StringAppendOperator("")))
                .setTableFormatConfig(format)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setCompactionStyle(CompactionStyle.UNIVERSAL)
                .setCompactionOptionsUniversal(tiering())
                .setNumLevels(LEVELS)
                .setLevel0FileNumCompactionTrigger(MAX_SORTED_RUNS)
                .setMaxSubcompactions(options.threads())
                .setTargetFileSizeBase(options.fileBytes())
                // One job is set aside for memtables. Of the rest, a merge that takes hours must leave one for new
                // files.
                .setMaxBackgroundJobs(1 + Math.max(2, options.threads()))
                .setRateLimiter(compactionRate)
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
                .setInfoLogLevel(InfoLogLevel.ERROR_LEVEL)
                .setStatsDumpPeriodSec(0)
                .setMaxLogFileSize(MIB)
                .setKeepLogFileNum(2);
        // A filter that did not fit a shard of the cache would be read anew for each look-up.
        if (options.cacheBytes() >= 4 * options.memtableBytes())
            format.setIndexType(IndexType.kBinarySearch).setPartitionFilters(false);
        freshPostings = own(new Options(database)).setTableFormatConfig(format);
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

    void limitCompaction(long bytesPerSecond) {
        compactionRate.setBytesPerSecond(bytesPerSecond);
    }

    private CompactionOptionsUniversal tiering() {
        return own(new CompactionOptionsUniversal())
                .setSizeRatio(20)
                // Almost nothing is ever overwritten, so there is no space to win back by merging everything.
                .setMaxSizeAmplificationPercent(Integer.MAX_VALUE / 100);
    }

    private BlockBasedTableConfig tableFormat(IndexOptions options) {
        return new BlockBasedTableConfig()
                .setBlockCache(own(new LRUCache(options.cacheBytes(), shardBits(options.cacheBytes()), false, 0.5)))
                .setBlockSize(4096)
                .setBlockRestartInterval(8)
                .setMetadataBlockSize(16 << 10)
                .setFilterPolicy(own(new BloomFilter(10)))
                // Filters and block indexes grow with the log, so they are cut up and compete for the cache.
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                // Every look-up asks each of the newest files, which are few and small.
                .setPinL0FilterAndIndexBlocksInCache(true)
                .setPinTopLevelIndexAndFilter(true);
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
    }
}
