package io.kestrel.node.disk;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Whether the log has been growing slowly. A rush is noticed within a second, and a lull in it does not count. For one thread. */
final class QuietDetector {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long LULL_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final long mostEventsPerSecond;
    private final LongSupplier head;
    private final LongSupplier nanos;
    private long lookedNanos;
    private long lookedHead;
    private long quietFromNanos;

    QuietDetector(long mostEventsPerSecond, LongSupplier head, LongSupplier nanos) {
        this.mostEventsPerSecond = mostEventsPerSecond;
        this.head = head;
        this.nanos = nanos;
        lookedNanos = nanos.getAsLong();
        lookedHead = head.getAsLong();
        quietFromNanos = lookedNanos + SECOND_NANOS;
    }

    boolean isQuiet() {
        long now = nanos.getAsLong();
        if (now - lookedNanos >= SECOND_NANOS) {
            long reached = head.getAsLong();
            if ((reached - lookedHead) / ((now - lookedNanos) / SECOND_NANOS) > mostEventsPerSecond)
                quietFromNanos = now + LULL_NANOS;
            lookedNanos = now;
            lookedHead = reached;
        }
        return now - quietFromNanos >= 0;
    }
}
