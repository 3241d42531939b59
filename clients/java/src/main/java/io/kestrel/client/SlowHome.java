package io.kestrel.client;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Says when to take a client's calls to another node, because they are slow where they are. The client cannot see the other
 * nodes' queues, so it just tries one, and only a few clients go at a time. If that one is about as slow, it stays there.
 */
final class SlowHome {
    private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    /** A crowd or a collection is over by then. */
    private static final int PATIENT_INTERVALS = 5;

    private static final int ONE_IN_THIS_MANY_LEAVE = 8;
    private static final int INTERVALS_REMEMBERED = 128;

    private final RandomGenerator random;
    private int slowIntervals;

    /** How long calls took at the node that it last left. It fades, since that node may have recovered. */
    private long elsewhereNanos;

    SlowHome(RandomGenerator random) {
        this.random = random;
    }

    /** Ends an interval, given how long its answers took: negative if there were none. */
    boolean shouldLeave(long latencyNanos) {
        elsewhereNanos -= elsewhereNanos / INTERVALS_REMEMBERED;
        if (latencyNanos < 0) return false;
        if (latencyNanos <= SLOW_NANOS) elsewhereNanos = 0;
        slowIntervals = latencyNanos > Math.max(SLOW_NANOS, 2 * elsewhereNanos) ? slowIntervals + 1 : 0;
        if (slowIntervals < PATIENT_INTERVALS || random.nextInt(ONE_IN_THIS_MANY_LEAVE) > 0) return false;
        slowIntervals = 0;
        elsewhereNanos = latencyNanos;
        return true;
    }
}
