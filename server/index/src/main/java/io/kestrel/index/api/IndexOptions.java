package io.kestrel.index.api;

import java.time.Duration;

/**
 * The sizes of an index. None of them is part of the file format, so each may change between runs.
 *
 * @param memoryBytes heap for recent events, at 100 to 200 bytes each; nearly half of it, or more, goes to the summaries of tags
 * @param cacheBytes native memory for the files' blocks, filters and block indexes
 * @param flushAge the longest that an event waits before it is written to a file
 * @param threads how many threads may write files, and how many may compact them
 * @param compactionBytesPerSecond the cap on compaction's writes while the node is busy; up to 32 times that while it is
 *     quiet, or compaction is behind
 * @param blockPostings the size of the blocks that a long posting list is cut into
 * @param mostFileBytes the size of the files that compaction writes, if the cache is large enough for that
 * @param keyFilterBytes the most native memory for the filter of all keys, which takes about 1.5 bytes for each as the log grows
 */
public record IndexOptions(
        long memoryBytes,
        long cacheBytes,
        Duration flushAge,
        int threads,
        long compactionBytesPerSecond,
        int blockPostings,
        long mostFileBytes,
        TagOptions tags,
        long keyFilterBytes) {
    private static final long MIB = 1 << 20;

    /** For a node that takes hundreds of thousands of events a second. */
    public static final IndexOptions DEFAULT = new IndexOptions(
            384 * MIB, 512 * MIB, Duration.ofSeconds(30), 3, 8 * MIB, 256, 128 * MIB, TagOptions.DEFAULT, 1024 * MIB);

    /** For a node that must fit in 200 MiB. */
    public static final IndexOptions SMALL = new IndexOptions(
            12 * MIB, 8 * MIB, Duration.ofSeconds(30), 1, 4 * MIB, 256, 128 * MIB, TagOptions.DEFAULT, 4 * MIB);

    /** For tests: a few hundred events fill the memory and reach the files. */
    public static final IndexOptions TINY = new IndexOptions(
            64 << 10, MIB, Duration.ofSeconds(1), 1, 96 * MIB, 8, 128 * MIB, TagOptions.DEFAULT, 4 * MIB);

    public IndexOptions {
        if (memoryBytes < 1
                || cacheBytes < 1
                || !flushAge.isPositive()
                || threads < 1
                || compactionBytesPerSecond < 1
                || blockPostings < 1
                || mostFileBytes < 1
                || keyFilterBytes < 1) {
            throw new IllegalArgumentException("every index option must be positive");
        }
    }

    public IndexOptions withMemoryBytes(long bytes) {
        return new IndexOptions(
                bytes,
                cacheBytes,
                flushAge,
                threads,
                compactionBytesPerSecond,
                blockPostings,
                mostFileBytes,
                tags,
                keyFilterBytes);
    }

    public IndexOptions withCacheBytes(long bytes) {
        return new IndexOptions(
                memoryBytes,
                bytes,
                flushAge,
                threads,
                compactionBytesPerSecond,
                blockPostings,
                mostFileBytes,
                tags,
                keyFilterBytes);
    }

    public IndexOptions withFlushAge(Duration age) {
        return new IndexOptions(
                memoryBytes,
                cacheBytes,
                age,
                threads,
                compactionBytesPerSecond,
                blockPostings,
                mostFileBytes,
                tags,
                keyFilterBytes);
    }

    public IndexOptions withThreads(int count) {
        return new IndexOptions(
                memoryBytes,
                cacheBytes,
                flushAge,
                count,
                compactionBytesPerSecond,
                blockPostings,
                mostFileBytes,
                tags,
                keyFilterBytes);
    }

    public IndexOptions withCompactionBytesPerSecond(long rate) {
        return new IndexOptions(
                memoryBytes, cacheBytes, flushAge, threads, rate, blockPostings, mostFileBytes, tags, keyFilterBytes);
    }

    public IndexOptions withBlockPostings(int count) {
        return new IndexOptions(
                memoryBytes,
                cacheBytes,
                flushAge,
                threads,
                compactionBytesPerSecond,
                count,
                mostFileBytes,
                tags,
                keyFilterBytes);
    }

    public IndexOptions withMostFileBytes(long bytes) {
        return new IndexOptions(
                memoryBytes,
                cacheBytes,
                flushAge,
                threads,
                compactionBytesPerSecond,
                blockPostings,
                bytes,
                tags,
                keyFilterBytes);
    }

    public IndexOptions withMostTagFilterBytes(long bytes) {
        return withTags(new TagOptions(tags.mostBytes(), bytes, tags.keptPrefixes()));
    }

    public IndexOptions withTags(TagOptions options) {
        return new IndexOptions(
                memoryBytes,
                cacheBytes,
                flushAge,
                threads,
                compactionBytesPerSecond,
                blockPostings,
                mostFileBytes,
                options,
                keyFilterBytes);
    }

    public IndexOptions withKeyFilterBytes(long bytes) {
        return new IndexOptions(
                memoryBytes,
                cacheBytes,
                flushAge,
                threads,
                compactionBytesPerSecond,
                blockPostings,
                mostFileBytes,
                tags,
                bytes);
    }

    /** The filter of keys grows, and is saved, by pages of this size. One must have room for the keys of several flushes. */
    public long keyFilterPageBytes() {
        return Math.max(4096, Math.min(memtableBytes() / 8, keyFilterBytes / 16));
    }

    /** A merge keeps the filters and block indexes of the file that it is writing in memory. */
    public long fileBytes() {
        return Math.min(Math.max(2 * cacheBytes, 8 * MIB), mostFileBytes);
    }

    /** For the memtables that are being written or flushed, and those that are kept afterwards. */
    public long allMemtablesBytes() {
        return Math.min(memoryBytes / 16 * 9, 752 * MIB);
    }

    /** For the summaries of the tags in use. The cap has room for about 20 million. */
    public long summaryCacheBytes() {
        return Math.min(memoryBytes / 4, 1024 * MIB);
    }

    /** All the rest is for the filters and pages of the directory of tag summaries. */
    public long tagDirectoryBytes() {
        return Math.min(memoryBytes - allMemtablesBytes() - summaryCacheBytes(), tags.mostBytes());
    }

    /** On top of {@code memoryBytes}, and taken only as intersections read the files. */
    public long decodedBlockBytes() {
        return Math.min(memoryBytes / 32, 64 * MIB);
    }

    /** A batch that takes more than this, and fills the memtable, goes on in the next. */
    public long sliceBytes() {
        return Math.max(memtableBytes() / 2, MIB / 4);
    }

    /** How much is flushed at once. The cap bounds what a restart replays, however much memory there is. */
    public long memtableBytes() {
        return Math.min(memoryBytes / 8, 128 * MIB);
    }
}
