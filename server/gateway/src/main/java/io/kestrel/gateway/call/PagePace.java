package io.kestrel.gateway.call;

import java.util.concurrent.TimeUnit;

/**
 * Spreads large pages of balances over time. A shared page costs almost nothing to fetch, so a fleet that loads one map would
 * otherwise put hundreds of them on the event loops and the link at once, ahead of the buyers' answers.
 */
final class PagePace {
    /** Sending this much takes a few hundredths of a core. */
    static final long BYTES_A_SECOND_A_CORE = 16 << 20;

    /** So that a lone reader of a stadium's map never waits. */
    static final long BURST_BYTES = 4 << 20;

    /** No more than an ordinary answer. */
    static final long FREE_BYTES = 32 << 10;

    private final long bytesASecond;

    /** When all that has been booked will have had its time. */
    private long bookedUntilNanos;

    PagePace(int cores, long nowNanos) {
        bytesASecond = cores * BYTES_A_SECOND_A_CORE;
        bookedUntilNanos = nowNanos;
    }

    /** Returns when the page may leave. */
    synchronized long book(long bytes, long nowNanos) {
        if (bytes <= FREE_BYTES) return nowNanos;
        if (bookedUntilNanos - nowNanos < 0) bookedUntilNanos = nowNanos;
        bookedUntilNanos += nanosFor(bytes);
        return bookedUntilNanos - nanosFor(BURST_BYTES);
    }

    /** For a page that had to wait, and whose reader has gone. Otherwise callers who leave at once could book hours. */
    synchronized void cancel(long bytes) {
        bookedUntilNanos -= nanosFor(bytes);
    }

    private long nanosFor(long bytes) {
        return TimeUnit.SECONDS.toNanos(bytes) / bytesASecond;
    }
}
