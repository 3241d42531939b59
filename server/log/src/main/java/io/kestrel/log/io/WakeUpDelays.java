package io.kestrel.log.io;

import java.util.concurrent.TimeUnit;

/** How late sleeping threads wake, lately and as a rule. That tells a rush from cores that are always busy. Thread-safe. */
final class WakeUpDelays {
    /** An idle core wakes a thread within about a third of this, also in a virtual machine. */
    static final long LATE_NANOS = TimeUnit.MICROSECONDS.toNanos(300);

    /** A pause of the process says nothing about the cores. */
    private static final long MOST_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private static final int LATEST_NAPS = 32;
    private static final double USUAL_OVER_NANOS = TimeUnit.SECONDS.toNanos(10);
    /** One nap stands for no more of the time before it. */
    private static final long LONGEST_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final int RUSH_FACTOR = 2;

    private double latestNanos;
    private double usualNanos;
    private long notedNanos;

    synchronized void note(long delayNanos, long nowNanos) {
        long delay = Math.clamp(delayNanos, 0, MOST_DELAY_NANOS);
        latestNanos += (delay - latestNanos) / LATEST_NAPS;
        usualNanos += (delay - usualNanos) * Math.clamp(nowNanos - notedNanos, 0, LONGEST_GAP_NANOS) / USUAL_OVER_NANOS;
        notedNanos = nowNanos;
    }

    synchronized boolean isRush() {
        return latestNanos > LATE_NANOS && latestNanos > RUSH_FACTOR * usualNanos;
    }
}
