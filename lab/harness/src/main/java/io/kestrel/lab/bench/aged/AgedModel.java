package io.kestrel.lab.bench.aged;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.log.segment.LogOptions;

/**
 * The sizes of a store that stands for one of 30 billion events. Whatever grows with the log is smaller by one ratio, and so
 * is every cache of it. Blocks and the on-sale itself keep their real size.
 *
 * @param events how many events' keys and tags its index holds
 */
record AgedModel(long events) {
    /** A sixtieth. */
    static final long USUAL_EVENTS = 500_000_000;

    static final long REAL_EVENTS = 30_000_000_000L;

    private static final double KEYS_PER_EVENT = 0.6;
    private static final double FANS_PER_EVENT = 0.05;
    private static final double SEATS_PER_EVENT = 0.15;
    /** Measured, with some to spare. */
    private static final int INDEX_BYTES_PER_EVENT = 27;

    private static final long REAL_SEGMENTS = 94_000;
    /** What docs/capacity.md advises for random keys. */
    private static final long REAL_CACHE_BYTES = 12L << 30;

    private static final long REAL_KEY_FILTER_BYTES = 36L << 30;
    private static final long REAL_TAG_DIRECTORY_BYTES = 12L << 30;
    /** What it adds for {@code --keep-tags fan:}. */
    private static final long REAL_KEPT_FANS_BYTES = 64L << 30;

    private static final long LEAST_CACHE_BYTES = 8 << 20;
    private static final long LEAST_INDEX_FILE_BYTES = 256 << 10;
    /** The segments that a run adds have their real size and number, and must stay open too. */
    private static final int LEAST_OPEN_LOG_FILES = 64;

    long keys() {
        return (long) (events * KEYS_PER_EVENT);
    }

    long fans() {
        return (long) (events * FANS_PER_EVENT);
    }

    /** Of shows that are over. */
    long pastSeats() {
        return (long) (events * SEATS_PER_EVENT);
    }

    long segments() {
        return Math.max(1, shrink(REAL_SEGMENTS));
    }

    long indexBytes() {
        return events * INDEX_BYTES_PER_EVENT;
    }

    long cacheBytes() {
        return Math.max(LEAST_CACHE_BYTES, shrink(REAL_CACHE_BYTES));
    }

    LogOptions applyTo(LogOptions usual) {
        return usual.withOpenFiles(Math.max(LEAST_OPEN_LOG_FILES, (int) shrink(usual.openFiles())));
    }

    /** Files are smaller, so there are as many. The cache of the tags in use stays, like the on-sale that fills it. */
    IndexOptions applyTo(IndexOptions usual) {
        long keptBytes = usual.tags().keptPrefixes().isEmpty() ? 0 : REAL_KEPT_FANS_BYTES;
        return usual.withCacheBytes(cacheBytes())
                .withKeyFilterBytes(Math.max(1, shrink(REAL_KEY_FILTER_BYTES)))
                .withMostFileBytes(Math.max(LEAST_INDEX_FILE_BYTES, shrink(usual.mostFileBytes())))
                .withTags(usual.tags().withMostBytes(shrink(REAL_TAG_DIRECTORY_BYTES + keptBytes)));
    }

    private long shrink(long real) {
        return (long) (real * Math.min(1, (double) events / REAL_EVENTS));
    }
}
