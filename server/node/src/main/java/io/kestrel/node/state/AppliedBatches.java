package io.kestrel.node.state;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.read.BatchCursor;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Walks the applied batches in order: from memory near the head, and by sequential reads further back. */
public final class AppliedBatches {
    private static final long FAR_EVENTS = 50_000;

    private final AppliedLog applied;
    private ChainHead through;
    private @Nullable BatchCursor onDisk;
    private ChainHead cursorGoodThrough = ChainHead.EMPTY;

    /** @param after if it is no head of this log, the first batch will not follow it */
    public AppliedBatches(AppliedLog applied, ChainHead after) {
        this.applied = applied;
        this.through = after;
    }

    /** Whether the last batch came from the disk, or many more events are waiting. */
    boolean isFarBehind() {
        return onDisk != null || applied.head().position() - through.position() > FAR_EVENTS;
    }

    /** Null when there is no next batch yet. After an exception the same batch is tried again. */
    public @Nullable Batch next() {
        if (!through.isBefore(applied.head())) return null;
        BatchCursor cursor = onDisk;
        onDisk = null;
        Batch batch = applied.recentBatchAfter(through.hash());
        if (batch == null) {
            // A cursor reads ahead, and what it read beyond the durable head may since have been replaced.
            if (cursor == null || !through.isBefore(cursorGoodThrough)) {
                cursorGoodThrough = applied.durableHead();
                cursor = applied.storedBatchesAfter(through);
            }
            // Memory has every batch that is not durable, so the head that was asked for is not of this log.
            if (!through.isBefore(cursorGoodThrough)) return null;
            batch = Objects.requireNonNull(cursor.next(), "the log lacks an applied batch");
            onDisk = cursor;
        }
        through = batch.head();
        return batch;
    }
}
