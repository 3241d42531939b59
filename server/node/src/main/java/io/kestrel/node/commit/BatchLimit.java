package io.kestrel.node.commit;

import io.kestrel.log.batch.ChainHead;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Keeps a batch to what has lately committed in a quarter of a second. Commits show no progress until a whole batch has crossed the
 * link, so on a narrow one a sound leader would look stalled.
 *
 * <p>It follows the rate and not the delay. Several batches are in flight, so where voters are merely far apart or short of cores,
 * it keeps growing. For one epoch, on the commit thread.
 */
final class BatchLimit {
    static final int LEAST_BYTES = 64 << 10;

    /** It remembers the present period and the one before. */
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(125);

    private record Proposed(ChainHead head, int bytes) {}

    private final Queue<Proposed> proposed = new ArrayDeque<>();
    private long period;
    private long presentBytes;
    private long previousBytes;

    void onProposed(ChainHead head, int plainBytes) {
        proposed.add(new Proposed(head, plainBytes));
    }

    /** The next batch ends with the append that takes it to this size, before compression. */
    long bytes(Predicate<ChainHead> hasCommitted, long nowNanos) {
        long now = Math.floorDiv(nowNanos, PERIOD_NANOS);
        if (now != period) {
            previousBytes = now == period + 1 ? presentBytes : 0;
            presentBytes = 0;
            period = now;
        }
        while (proposed.peek() instanceof Proposed oldest && hasCommitted.test(oldest.head))
            presentBytes += proposed.remove().bytes;
        return Math.max(LEAST_BYTES, previousBytes + presentBytes);
    }
}
