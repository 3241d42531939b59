package io.kestrel.node.state;

import static io.kestrel.model.Invariants.check;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.read.BatchCursor;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Walks the applied batches in order: from memory near the head, and by sequential reads further back. */
public final class AppliedBatches {
    private static final long FAR_EVENTS = 50_000;

    private final AppliedLog applied;
    private long through;
    private @Nullable BatchCursor onDisk;
    private long cursorGoodThrough;

    /** @param after the last position of a batch, or the log's origin */
    public AppliedBatches(AppliedLog applied, long after) {
        this.applied = applied;
        this.through = after;
    }

    /** Whether the last batch came from the disk, or many more events are waiting. */
    boolean isFarBehind() {
        return onDisk != null || applied.head().position() - through > FAR_EVENTS;
    }

    /** Null when there is no next batch yet. After an exception the same batch is tried again. */
    public @Nullable Batch next() {
        if (through >= applied.head().position()) return null;
        BatchCursor cursor = onDisk;
        onDisk = null;
        Batch batch = applied.recentBatchAt(through + 1);
        if (batch == null) {
            // A cursor reads ahead, and what it read beyond the durable position may since have been replaced.
            if (cursor == null || through >= cursorGoodThrough) {
                cursorGoodThrough = applied.durableThrough();
                cursor = applied.storedBatchesFrom(through + 1);
            }
            batch = Objects.requireNonNull(cursor.next(), "the log lacks an applied batch");
            onDisk = cursor;
        }
        check(
                batch.firstPosition() == through + 1,
                "the batch at %d does not follow %d",
                batch.firstPosition(),
                through);
        through = batch.lastPosition();
        return batch;
    }
}
