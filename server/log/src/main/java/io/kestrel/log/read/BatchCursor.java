package io.kestrel.log.read;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.SegmentCatalog;
import org.jspecify.annotations.Nullable;

/** Walks the chained batches in order. One thread uses it; it holds no resources. */
public final class BatchCursor {
    private final SegmentCatalog catalog;
    private final LogReader reader;
    private ChainHead through;

    /** The last entry that is not to be returned, or -1 until that has been found. */
    private long index = -1;

    public BatchCursor(SegmentCatalog catalog, LogReader reader, ChainHead after) {
        this.catalog = catalog;
        this.reader = reader;
        this.through = after;
    }

    /**
     * The next chained batch, or null if the log has none yet. The caller knows how far the log is committed, and
     * stops there. After a {@link DamagedLogException} the call can be repeated.
     */
    public @Nullable Batch next() {
        if (!through.isBefore(catalog.tip().chain())) return null;
        if (index < 0) index = lastEntryThrough();
        LogRecord record = reader.recordInOrder(index + 1, LogReader.Proof.REQUIRED);
        while (record.batch() == null)
            record = reader.recordInOrder(record.header().index() + 1, LogReader.Proof.REQUIRED);
        index = record.header().index();
        through = record.header().chain();
        return record.batch();
    }

    /** Any number of batches without events may follow the last event, so it steps over them in growing strides. */
    private long lastEntryThrough() {
        boolean atOrigin = through.position() <= reader.fingerprint(0).chain().position();
        // The batch that holds the position may end beyond it.
        long last =
                atOrigin ? 0 : reader.recordHolding(through.position()).header().index() - 1;
        for (long stride = 1; stride > 0; ) {
            if (last + stride <= catalog.tip().index()
                    && !through.isBefore(reader.fingerprint(last + stride).chain())) {
                last += stride;
                stride *= 2;
            } else {
                stride /= 2;
            }
        }
        return last;
    }
}
