package io.kestrel.log.read;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.log.segment.SegmentCatalog;
import org.jspecify.annotations.Nullable;

/** Walks the chained batches in order. One thread uses it; it holds no resources. */
public final class BatchCursor {
    private final SegmentCatalog catalog;
    private final LogReader reader;
    private final DroppedEntries dropped;
    private ChainHead through;

    /** The last entry that is not to be returned, or -1 until that has been found. */
    private long index = -1;

    public BatchCursor(SegmentCatalog catalog, LogReader reader, DroppedEntries dropped, ChainHead after) {
        this.dropped = dropped;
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
        LogRecord record = recordAt(index + 1);
        while (record.batch() == null) record = recordAt(record.header().index() + 1);
        index = record.header().index();
        through = record.header().chain();
        return record.batch();
    }

    private LogRecord recordAt(long wanted) {
        try {
            if (wanted > catalog.start().index()) return reader.recordInOrder(wanted, LogReader.Proof.REQUIRED);
        } catch (DroppedLogException _) {
            // It was dropped just now.
        }
        return dropped.stretchOf(wanted).record(wanted);
    }

    private long lastEntryThrough() {
        for (Fingerprint start = catalog.start(); !through.isBefore(start.chain()); start = catalog.start()) {
            try {
                return lastEntryAfter(start);
            } catch (DroppedLogException _) {
                // The start has moved meanwhile.
            }
        }
        return dropped.lastEntryThrough(through);
    }

    /** Any number of batches without events may follow the last event, so it steps over them in growing strides. */
    private long lastEntryAfter(Fingerprint start) {
        boolean atStart = through.position() <= start.chain().position();
        // The batch that holds the position may end beyond it.
        long last = atStart
                ? start.index()
                : reader.recordHolding(through.position()).header().index() - 1;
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
