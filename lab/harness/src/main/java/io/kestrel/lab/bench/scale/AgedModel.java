package io.kestrel.lab.bench.scale;

import io.kestrel.cli.local.NodeSpec;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.log.segment.LogOptions;

/**
 * Makes a log of some millions of events behave like one of 30 billion. Its files are smaller by the ratio of the two, so there
 * are as many, and so is the cache, which then holds the same share of them.
 */
record AgedModel(long events) {
    private static final double REAL_EVENTS = 30e9;
    private static final long REAL_SEGMENTS = 94_000;
    /** What docs/capacity.md advises for random keys. */
    private static final long REAL_CACHE_MIB = 48 << 10;

    private static final long LEAST_CACHE_MIB = 8;
    private static final long LEAST_INDEX_FILE_BYTES = 16 << 10;
    /** With the 16 bytes of data that a past event has. */
    private static final int LOG_BYTES_PER_EVENT = 108;

    LogOptions shrink(LogOptions options) {
        return options.withSegmentBytes(
                        Math.clamp(events * LOG_BYTES_PER_EVENT / REAL_SEGMENTS, 1, options.segmentBytes()))
                .withPrepareBytes(0);
    }

    /** A byte of memory for each event makes about a thousand flushes, which is enough to give the index all its runs. */
    IndexOptions shrink(IndexOptions options) {
        return options.withMostFileBytes(Math.max(LEAST_INDEX_FILE_BYTES, shrink(options.mostFileBytes())))
                .withMemoryBytes(Math.clamp(events, 1 << 20, options.memoryBytes()));
    }

    /** A real one has too many tags for the filter of all tags. */
    NodeSpec applyTo(NodeSpec spec) {
        return spec.plusArguments("--index-cache-mib", Long.toString(cacheMib()), "--tag-filter-mib", "0");
    }

    long cacheMib() {
        return Math.max(LEAST_CACHE_MIB, shrink(REAL_CACHE_MIB));
    }

    private long shrink(long real) {
        return (long) (real * Math.min(1, events / REAL_EVENTS));
    }
}
