package io.kestrel.index.derived;

import io.kestrel.index.files.FlushRateLimiter;
import io.kestrel.index.memtable.ImmutableMemtable;

/**
 * Something that answers in place of RocksDB, follows its flushes, and can be built again from it. Flushes come one at a time, on
 * any thread. {@link #upkeep} runs beside them.
 */
public interface DerivedStructure extends AutoCloseable {
    /**
     * Saves what a start would need if the process died just after the memtable's ingestion. It comes before the memtable's
     * files are written, or in a hurry beside that, and again whenever that flush is retried.
     *
     * @throws java.io.UncheckedIOException to fail the flush, which is then retried
     */
    void beforeIngest(ImmutableMemtable frozen, FlushRateLimiter pace);

    /** Comes exactly once, when RocksDB holds the memtable and before it can leave memory. It must not fail for a shortage. */
    void afterIngest(ImmutableMemtable frozen, FlushRateLimiter pace);

    /** One short step of loading, building or saving, on the {@link Upkeep} thread. Returns false if there was nothing to do. */
    boolean upkeep();

    /** Comes after the last flush and the last step. Questions may still be under way. */
    @Override
    void close();
}
