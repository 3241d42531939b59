package io.kestrel.consensus;

import java.time.Duration;

/**
 * Counts only the time for which this process was running. A node that was paused, or starved of processor time, then
 * does not blame the silence on others.
 */
final class PauseAwareClock {
    static final Duration TICK = Duration.ofMillis(10);

    private static final long MAX_STEP_NANOS = 4 * TICK.toNanos();

    private long lastRealNanos = System.nanoTime();
    private volatile long awakeNanos;

    /** For one thread, once a tick. */
    void advance() {
        long real = System.nanoTime();
        long next = awakeNanos + Math.min(real - lastRealNanos, MAX_STEP_NANOS);
        awakeNanos = next;
        lastRealNanos = real;
    }

    long nanos() {
        return awakeNanos;
    }
}
