package io.kestrel.node.archive;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * A process that was paused may have been taken for dead, and its cluster replaced. It wakes as the leader that it was, with requests
 * waiting in its sockets. So it does not serve as a leader until its archive has answered or failed since, as after a restart. A
 * follower sells nothing by itself, and goes on.
 */
final class Standstill {
    static final Duration BETWEEN_BEATS = Duration.ofMillis(500);

    /** As long as a sealed voter may be down without asking. */
    private static final long LONGEST_NANOS = Duration.ofSeconds(5).toNanos();

    private final LongSupplier nanos;
    private volatile BooleanSupplier leads = () -> false;
    private volatile boolean isWatched;
    private volatile long beatNanos;
    private volatile long wokeNanos;
    private volatile boolean mustAsk;

    Standstill(LongSupplier nanos) {
        this.nanos = nanos;
    }

    /** From now on {@link #beat} must be called. */
    void watch(BooleanSupplier leads) {
        this.leads = leads;
        beatNanos = nanos.getAsLong();
        isWatched = true;
    }

    /** Any thread may be the first to wake, so this does not wait for a beat. */
    boolean holdsBack() {
        if (!isWatched) return false;
        long now = nanos.getAsLong();
        boolean isInDoubt =
                now - beatNanos > LONGEST_NANOS || (mustAsk && now - wokeNanos < FirstLook.PATIENCE.toNanos());
        return isInDoubt && leads.getAsBoolean();
    }

    /** Returns whether the archive must be asked. */
    synchronized boolean beat() {
        long now = nanos.getAsLong();
        if (now - beatNanos > LONGEST_NANOS) {
            wokeNanos = now;
            mustAsk = true;
        }
        beatNanos = now;
        return mustAsk;
    }

    /** Runs the question if one is due. That may block, and counts only if no other standstill falls into it. */
    void askIfDue(Runnable question) {
        if (!beat()) return;
        long woke = wokeNanos;
        question.run();
        synchronized (this) {
            if (beat() && wokeNanos == woke) mustAsk = false;
        }
    }
}
