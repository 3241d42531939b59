package io.kestrel.node.heal;

import java.util.function.LongSupplier;

/**
 * How fast the scrubber reads. A rush writes several times faster than it may read, and a start may follow a crash. So after
 * either it hurries for two passes, whenever the node is quiet. For the scrubber's thread.
 */
final class ScrubRate implements LongSupplier {
    private static final int HURRY_FACTOR = 8;

    /** The one under way may have passed some of what came since. */
    private static final int HURRIED_PASSES = 2;

    private static final long QUIET_EVENTS_PER_SECOND = 2_000;
    private static final long RUSH_EVENTS_PER_SECOND = 20_000;
    private static final long SECOND_NANOS = 1_000_000_000;

    private final long usualBytesPerSecond;
    private final LongSupplier head;
    private final LongSupplier nanos;
    private int hurriedPassesLeft = HURRIED_PASSES;
    private long lookedNanos;
    private long lookedHead;
    private boolean quiet;
    private boolean rush;

    ScrubRate(long usualBytesPerSecond, LongSupplier head, LongSupplier nanos) {
        this.usualBytesPerSecond = usualBytesPerSecond;
        this.head = head;
        this.nanos = nanos;
        lookedNanos = nanos.getAsLong();
        lookedHead = head.getAsLong();
    }

    /** In bytes a second. */
    @Override
    public long getAsLong() {
        long elapsedNanos = nanos.getAsLong() - lookedNanos;
        if (elapsedNanos >= SECOND_NANOS) {
            long grown = head.getAsLong() - lookedHead;
            quiet = grown < QUIET_EVENTS_PER_SECOND * (elapsedNanos / SECOND_NANOS);
            rush = grown >= RUSH_EVENTS_PER_SECOND * (elapsedNanos / SECOND_NANOS);
            if (!quiet) hurriedPassesLeft = HURRIED_PASSES;
            lookedNanos += elapsedNanos;
            lookedHead += grown;
        }
        return hurries() ? HURRY_FACTOR * usualBytesPerSecond : usualBytesPerSecond;
    }

    /** It works for at most a tenth of the time. That would halve the hurried rate, so then it may work for a third. */
    int restFactor() {
        return hurries() ? 2 : 9;
    }

    /** As of the last time that it was asked for the rate. */
    boolean isRush() {
        return rush;
    }

    private boolean hurries() {
        return quiet && hurriedPassesLeft > 0;
    }

    void onPassEnded() {
        if (hurriedPassesLeft > 0) hurriedPassesLeft--;
    }
}
