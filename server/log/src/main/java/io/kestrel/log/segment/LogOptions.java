package io.kestrel.log.segment;

import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import java.time.Duration;

/**
 * Sizes of a {@code SegmentLog}. All but {@code origin} may change between starts.
 *
 * @param segmentBytes a segment ends with the entry that takes it to this size
 * @param segmentOffsets or that takes it to this many events and entries together, whose offsets a node must hold on its heap
 * @param openFiles how many files are kept open for reading
 * @param prepareBytes how far the tail is filled with zeros ahead of small writes; 0 for not at all
 * @param reserveBytes disk space held back, and given up when the disk is full so that elections can go on
 * @param minFreeBytes with less free space than this the log has no room for appends
 * @param origin what the first batch follows; only tests begin anywhere but {@link ChainHead#EMPTY}
 */
public record LogOptions(
        int segmentBytes,
        int segmentOffsets,
        int openFiles,
        int prepareBytes,
        int reserveBytes,
        long minFreeBytes,
        Scrubbing scrubbing,
        Compression compression,
        ChainHead origin) {
    /** How fast a node rereads its files to find damage, and how long it rests after each pass over them. */
    public record Scrubbing(long bytesPerSecond, Duration rest) {}

    /**
     * When a node compresses a finished segment.
     *
     * @param after how long ago its file must have been written
     * @param quietEventsPerSecond while the log grows faster than this, nothing is compressed
     */
    public record Compression(boolean enabled, Duration after, long quietEventsPerSecond) {
        public static final Compression USUAL = new Compression(true, Duration.ofHours(1), 10_000);
        public static final Compression NEVER = new Compression(false, Duration.ZERO, 0);

        public static Compression olderThan(Duration age) {
            return new Compression(true, age, USUAL.quietEventsPerSecond());
        }
    }

    private static final int MAX_SEGMENT_BYTES = 1 << 30;
    /** A few mebibytes of heap. */
    private static final int OFFSETS_FOR_ANY_NODE = 1 << 18;
    /** So that a segment's offsets take a quarter of its size at most. */
    private static final int LEAST_BYTES_PER_OFFSET = 32;

    /** Twice what typical events shrink by. */
    private static final long MOST_PLAIN_RATIO = 8;

    /** Decompressing and hashing so much takes a tenth of a second. */
    private static final long PLAIN_BYTES_FOR_ANY_SEGMENT = 64 << 20;

    public LogOptions {
        if (segmentBytes < 1 || segmentBytes > MAX_SEGMENT_BYTES) {
            throw new IllegalArgumentException("a segment has between 1 byte and 1 GiB, not " + segmentBytes);
        }
        if (openFiles < 2) throw new IllegalArgumentException("the log needs 2 open files, not " + openFiles);
    }

    public static LogOptions defaults() {
        return new LogOptions(
                128 << 20,
                Integer.MAX_VALUE,
                1024,
                256 << 10,
                4 << 20,
                64 << 20,
                new Scrubbing(16 << 20, Duration.ofSeconds(5)),
                Compression.USUAL,
                ChainHead.EMPTY);
    }

    /** Small enough that a few appends cross every boundary. */
    public static LogOptions tiny() {
        return new LogOptions(
                4096,
                Integer.MAX_VALUE,
                8,
                1024,
                4096,
                0,
                new Scrubbing(128 << 20, Duration.ofSeconds(1)),
                Compression.NEVER,
                ChainHead.EMPTY);
    }

    /** Whether a segment that ends with that entry takes no more. */
    public boolean isFull(Segment segment, long bytes, Fingerprint last) {
        return bytes >= segmentBytes || segment.offsetsThrough(last) >= mostOffsets();
    }

    /** Events can compress to less than their offsets take, so a segment's bytes alone would not bound those. */
    public int mostOffsets() {
        return Math.min(segmentOffsets, Math.max(OFFSETS_FOR_ANY_NODE, segmentBytes / LEAST_BYTES_PER_OFFSET));
    }

    /** A segment also ends at this size before compression, which is what a start or a repair has to hash. */
    public long mostPlainBytes() {
        return Math.max(PLAIN_BYTES_FOR_ANY_SEGMENT, MOST_PLAIN_RATIO * segmentBytes);
    }

    public LogOptions withSegmentBytes(int bytes) {
        return new LogOptions(
                bytes,
                segmentOffsets,
                openFiles,
                prepareBytes,
                reserveBytes,
                minFreeBytes,
                scrubbing,
                compression,
                origin);
    }

    /** For a log that is written for a node whose heap is not known, and may be the smallest. */
    public LogOptions forAnyNode() {
        return new LogOptions(
                segmentBytes,
                OFFSETS_FOR_ANY_NODE,
                openFiles,
                prepareBytes,
                reserveBytes,
                minFreeBytes,
                scrubbing,
                compression,
                origin);
    }

    public LogOptions withOpenFiles(int files) {
        return new LogOptions(
                segmentBytes,
                segmentOffsets,
                files,
                prepareBytes,
                reserveBytes,
                minFreeBytes,
                scrubbing,
                compression,
                origin);
    }

    public LogOptions withPrepareBytes(int bytes) {
        return new LogOptions(
                segmentBytes,
                segmentOffsets,
                openFiles,
                bytes,
                reserveBytes,
                minFreeBytes,
                scrubbing,
                compression,
                origin);
    }

    public LogOptions withScrubbing(long bytesPerSecond, Duration rest) {
        var pace = new Scrubbing(bytesPerSecond, rest);
        return new LogOptions(
                segmentBytes,
                segmentOffsets,
                openFiles,
                prepareBytes,
                reserveBytes,
                minFreeBytes,
                pace,
                compression,
                origin);
    }

    public LogOptions withCompression(Compression when) {
        return new LogOptions(
                segmentBytes,
                segmentOffsets,
                openFiles,
                prepareBytes,
                reserveBytes,
                minFreeBytes,
                scrubbing,
                when,
                origin);
    }

    /** The first event will be at {@code position + 1}. */
    public LogOptions startingAfter(long position) {
        var start = new ChainHead(position, ChainHash.ZERO, 0);
        return new LogOptions(
                segmentBytes,
                segmentOffsets,
                openFiles,
                prepareBytes,
                reserveBytes,
                minFreeBytes,
                scrubbing,
                compression,
                start);
    }
}
