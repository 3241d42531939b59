package io.kestrel.node.state;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.EventBlock;
import io.kestrel.model.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Finds where an event's append ends. A block says so. In formats 1 to 3 only an append's first event does, and an imported
 * event may be in no append, so those need a look at the events before them. For one reader.
 */
public final class AppendEnds {
    /** Most appends are shorter. Beyond this, one read of the batch beats a read for each event. */
    private static final int FEW_EVENTS = 8;

    private final AppliedLog applied;
    private final long mostBatchBytes;
    private @Nullable Batch batch;
    // No append begins in this range.
    private long searchedAfter;
    private long searchedThrough;

    /** @param mostBatchBytes a larger batch is read an event at a time */
    public AppendEnds(AppliedLog applied, long mostBatchBytes) {
        this.applied = applied;
        this.mostBatchBytes = mostBatchBytes;
    }

    /** The last position of the append that has this event of the block. An event that is in none stands alone. */
    public long of(EventBlock block, long position) {
        if (block.knowsAppendEnd(position)) return block.appendEnd(position);
        if (batch != null && batch.firstPosition() <= position && position <= batch.lastPosition())
            return batch.appendEnd(position);
        long lowest = Math.max(0, position - Limits.EVENTS_PER_APPEND);
        long end = position;
        long earlier = position - 1;
        for (int reads = 0; earlier > lowest; earlier--) {
            if (earlier > searchedAfter && earlier <= searchedThrough) {
                earlier = searchedAfter + 1;
                continue;
            }
            if (reads++ == FEW_EVENTS && applied.batchAt(position, mostBatchBytes) instanceof Batch whole) {
                batch = whole;
                return whole.appendEnd(position);
            }
            EventBlock before = applied.storedBlockAt(earlier);
            if (before.knowsAppendEnd(earlier)) {
                end = Math.max(position, before.appendEnd(earlier));
                break;
            }
        }
        searchedAfter = earlier;
        searchedThrough = position;
        return end;
    }
}
