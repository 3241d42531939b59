package io.kestrel.log.io;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Lets one background thread give way to requests while no core is idle. It finds that out by sleeping: a thread that wakes late
 * has had to queue for a core.
 *
 * <p>A lower priority could not be taken back, and would let the thread be stopped anywhere, with a lock or before a safepoint.
 * This way it rests where it chooses, and not for long: all of a rush, but only half of a lasting overload. See
 * journal/background-work.md.
 */
public final class BusyCores {
    /** An idle core wakes a thread within about a third of this, also in a virtual machine. */
    private static final long LATE_NANOS = TimeUnit.MICROSECONDS.toNanos(300);

    private static final long SHORTEST_NAP_NANOS = TimeUnit.MICROSECONDS.toNanos(20);
    private static final long FIRST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long LONGEST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(16);

    /** A crowd has passed by then. */
    static final long MOST_SAVED_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LongSupplier clock;
    private final LongConsumer sleep;
    private long savedNanos;
    private long earnedUntilNanos;

    public BusyCores() {
        this(System::nanoTime, LockSupport::parkNanos);
    }

    public BusyCores(LongSupplier clock, LongConsumer sleep) {
        this.clock = clock;
        this.sleep = sleep;
        this.earnedUntilNanos = clock.getAsLong();
    }

    /** Call it after about a millisecond of work, and with no lock that a request needs. */
    public void giveWay(BooleanSupplier canWait) {
        if (canWait.getAsBoolean() && wakesLateFrom(SHORTEST_NAP_NANOS)) rest(canWait);
    }

    /** Sleeps, and says whether the cores were busy at the end. */
    public boolean wakesLateFrom(long napNanos) {
        long dueNanos = clock.getAsLong() + napNanos;
        sleep.accept(napNanos);
        return clock.getAsLong() - dueNanos > LATE_NANOS;
    }

    /** Until a core is idle, the work can wait no longer, or half of the time has been spent here. */
    public void rest(BooleanSupplier canWait) {
        long napNanos = FIRST_REST_NANOS;
        for (boolean busy = true; busy && earn() > 0 && canWait.getAsBoolean(); ) {
            busy = wakesLateFrom(napNanos);
            savedNanos -= clock.getAsLong() - earnedUntilNanos;
            napNanos = Math.min(2 * napNanos, LONGEST_REST_NANOS);
        }
    }

    private long earn() {
        long now = clock.getAsLong();
        savedNanos = Math.min(savedNanos + (now - earnedUntilNanos) / 2, MOST_SAVED_NANOS);
        earnedUntilNanos = now;
        return savedNanos;
    }
}
