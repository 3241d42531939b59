package io.kestrel.log.read;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.SegmentCatalog;
import org.jspecify.annotations.Nullable;

/** Walks the chained batches in order. One thread uses it; it holds no resources. */
public final class BatchCursor {
    private final SegmentCatalog catalog;
    private final LogReader reader;
    private long nextPosition;

    /** The entry of the batch last returned; 0 before the first. */
    private long index;

    public BatchCursor(SegmentCatalog catalog, LogReader reader, long position) {
        this.catalog = catalog;
        this.reader = reader;
        this.nextPosition = position;
    }

    /**
     * The next chained batch, or null if the log has none yet. The caller knows how far the log is committed, and
     * stops there. After a {@link DamagedLogException} the call can be repeated.
     */
    public @Nullable Batch next() {
        if (nextPosition > catalog.tip().chain().position()) return null;
        LogRecord record = index == 0
                ? reader.recordHolding(nextPosition)
                : reader.recordInOrder(index + 1, LogReader.Proof.REQUIRED);
        while (record.batch() == null)
            record = reader.recordInOrder(record.header().index() + 1, LogReader.Proof.REQUIRED);
        index = record.header().index();
        nextPosition = record.header().chain().position() + 1;
        return record.batch();
    }
}
