package io.kestrel.node.heal;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The time that the audit of the index may take between the scrubber's files. A byte of it costs a hundred times what a byte's
 * checksum does, so a rate in bytes would not bound it. For the scrubber's thread.
 */
final class AuditBudget {
    enum Share {
        USUAL(10),
        /** Buyers need the cores. */
        IN_A_RUSH(50),
        /** Nothing has been flushed since the files that the last audit passed. */
        FOR_A_REPEAT(200);

        private final int oneIn;

        Share(int oneIn) {
            this.oneIn = oneIn;
        }
    }

    /** What it starts with, and may carry over. That is a whole audit of a small index. */
    private static final long MOST_SAVED_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    // A pause of the process must neither earn a long burst nor be charged as work.
    private static final long LONGEST_GAP_NANOS = TimeUnit.MINUTES.toNanos(2);
    private static final long LONGEST_STEP_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LongSupplier nanos;
    private long leftNanos = MOST_SAVED_NANOS;
    private long earnedUntilNanos;

    AuditBudget(LongSupplier nanos) {
        this.nanos = nanos;
        earnedUntilNanos = nanos.getAsLong();
    }

    /** Repeats {@code step} until it returns false, or has used that share of the time since the last call began. */
    void spend(Share share, BooleanSupplier step) {
        long now = nanos.getAsLong();
        leftNanos = Math.min(leftNanos, MOST_SAVED_NANOS)
                + Math.min(now - earnedUntilNanos, LONGEST_GAP_NANOS) / share.oneIn;
        earnedUntilNanos = now;
        for (boolean more = true; more && leftNanos > 0; ) {
            long beganNanos = nanos.getAsLong();
            more = step.getAsBoolean();
            leftNanos -= Math.min(nanos.getAsLong() - beganNanos, LONGEST_STEP_NANOS);
        }
    }
}
