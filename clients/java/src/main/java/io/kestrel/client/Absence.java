package io.kestrel.client;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client from its assigned voter, after it has left that one for being slow. The voters may know nothing of the cause, such
 * as a bad path from this client. It returns once a ping is about as quick there, and stays away twice as long each time.
 */
final class Absence {
    private static final long NOISE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int FIRST_TICKS = Loop.ticksIn(5_000);

    /** To about five minutes. */
    private static final int MOST_DOUBLINGS = 6;

    private @Nullable String address;
    private boolean isAway;
    private long untilTick;
    private int doublings;

    void begin(String left, long tick) {
        boolean again = left.equals(address) && tick < untilTick + ((2L * FIRST_TICKS) << MOST_DOUBLINGS);
        doublings = again ? Math.min(doublings + 1, MOST_DOUBLINGS) : 0;
        address = left;
        isAway = true;
        untilTick = tick + ((long) FIRST_TICKS << doublings);
    }

    /** If so, the absence is over. */
    boolean mayReturn(String to, long pingNanos, long pingAtHomeNanos, long tick) {
        if (!isAway || !to.equals(address)) return true;
        isAway = tick < untilTick || (pingNanos - NOISE_NANOS) / 2 > pingAtHomeNanos;
        return !isAway;
    }
}
