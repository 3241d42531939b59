package io.kestrel.client;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Says when to take a client's reads to another node, because they queue where they are. The client cannot see the other
 * nodes' queues, except the leader's in its appends. So it just tries another, and only a few clients go at a time.
 */
final class SlowReads {
    private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    /** A crowd or a collection is over by then. */
    private static final int PATIENT_INTERVALS = 5;

    private static final int ONE_IN_THIS_MANY_LEAVE = 8;

    private final RandomGenerator random;
    private int slowIntervals;

    SlowReads(RandomGenerator random) {
        this.random = random;
    }

    /** Ends an interval, given how long its answers queued: negative if there were none. */
    boolean shouldLeave(long readNanos, long appendNanos, boolean atLeader) {
        if (readNanos < 0) return false;
        // The leader's time is every client's, so reads leave it for less than they come to it.
        boolean slow = atLeader
                ? Math.max(readNanos, appendNanos) > SLOW_NANOS
                : readNanos > Math.max(SLOW_NANOS, 2 * appendNanos);
        slowIntervals = slow ? slowIntervals + 1 : 0;
        if (slowIntervals < PATIENT_INTERVALS || random.nextInt(ONE_IN_THIS_MANY_LEAVE) > 0) return false;
        slowIntervals = 0;
        return true;
    }
}
