package io.kestrel.log.io;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Lets one background thread give way to requests while no core is idle. It finds that out by sleeping: a thread that wakes late
 * has had to queue for a core. It also gives way while requests wait twice as long as usual.
 *
 * <p>A lower priority could not be taken back, and would let the thread be stopped anywhere, with a lock or before a safepoint.
 * This way it rests where it chooses, and not for long: all of a rush, but only half of a lasting overload. See
 * journal/background-work.md.
 */
public final class BusyCores {
    private static final WakeUpDelays DELAYS_OF_THIS_PROCESS = new WakeUpDelays();
    private static final RequestWaits WAITS_OF_THIS_PROCESS = new RequestWaits();

    private static final long SHORTEST_NAP_NANOS = TimeUnit.MICROSECONDS.toNanos(20);
    private static final long FIRST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long LONGEST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    /** It lasts twice as long, and a crowd has passed by then. */
    static final long MOST_SAVED_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    /** So much of its slack is kept for a rush. Where a wait for a core is usual, it would otherwise all be spent before one. */
    private static final double RESERVE = 0.9;

    private final WakeUpDelays delays;
    private final RequestWaits waits;
    private final LongSupplier clock;
    private final LongConsumer sleep;
    private long savedNanos;

    private long earnedUntilNanos;

    public BusyCores() {
        this(DELAYS_OF_THIS_PROCESS, WAITS_OF_THIS_PROCESS, System::nanoTime, LockSupport::parkNanos);
    }

    public BusyCores(LongSupplier clock, LongConsumer sleep) {
        this(new WakeUpDelays(), new RequestWaits(), clock, sleep);
    }

    BusyCores(WakeUpDelays delays, RequestWaits waits, LongSupplier clock, LongConsumer sleep) {
        this.waits = waits;
        this.delays = delays;
        this.clock = clock;
        this.sleep = sleep;
        this.earnedUntilNanos = clock.getAsLong();
    }

    /** For a sample of the requests that this process answers, of one kind. */
    public static void noteWait(long nanos) {
        WAITS_OF_THIS_PROCESS.note(nanos, System.nanoTime());
    }

    /**
     * Call it after about a millisecond of work, and with no lock that a request needs.
     *
     * @param slack 1 for work that is on time, and 0 or less once it can wait no longer
     */
    public void giveWay(DoubleSupplier slack) {
        if (slack.getAsDouble() > 0 && areBusyAfter(SHORTEST_NAP_NANOS)) rest(slack);
    }

    /** Sleeps, and says whether the cores were busy at the end. */
    public boolean areBusyAfter(long napNanos) {
        long dueNanos = clock.getAsLong() + napNanos;
        sleep.accept(napNanos);
        long now = clock.getAsLong();
        delays.note(now - dueNanos, now);
        return now - dueNanos > WakeUpDelays.LATE_NANOS || isRush();
    }

    public boolean isRush() {
        return delays.isRush() || waits.isBacklog(clock.getAsLong());
    }

    /** Until a core is idle, the work can wait no longer, or half of the time has been spent here. */
    public void rest(DoubleSupplier slack) {
        long napNanos = FIRST_REST_NANOS;
        for (boolean busy = true; busy && mayRest(slack); ) {
            busy = areBusyAfter(napNanos);
            savedNanos -= clock.getAsLong() - earnedUntilNanos;
            napNanos = Math.min(2 * napNanos, LONGEST_REST_NANOS);
        }
    }

    private boolean mayRest(DoubleSupplier slack) {
        double kept = isRush() ? 0 : RESERVE;
        return earn() > kept * MOST_SAVED_NANOS && slack.getAsDouble() > kept;
    }

    private long earn() {
        long now = clock.getAsLong();
        savedNanos = Math.min(savedNanos + (now - earnedUntilNanos) / 2, MOST_SAVED_NANOS);
        earnedUntilNanos = now;
        return savedNanos;
    }
}
