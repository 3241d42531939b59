package io.kestrel.consensus.slow;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one voter's slowness in force for a while after it was last found, so that its clients do not come and go. That time
 * doubles whenever it soon relapses, as one does that is quick only while it has no clients.
 */
final class SlowSpell {
    private static final long FIRST_HOLD_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long RELAPSE_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** To about three minutes. */
    private static final int MOST_DOUBLINGS = 6;

    private @Nullable Slowness last;
    private long beganNanos;
    private long endNanos;
    private int doublings;

    /** Returns what is in force. */
    @Nullable
    Slowness review(@Nullable Slowness found, long nowNanos) {
        if (found == null) return nowNanos < endNanos ? last : null;
        if (last == null || nowNanos >= endNanos) {
            boolean relapses = last != null && last.part() == found.part() && nowNanos - endNanos < RELAPSE_NANOS;
            doublings = relapses ? Math.min(doublings + 1, MOST_DOUBLINGS) : 0;
            beganNanos = nowNanos;
        }
        last = found;
        endNanos = nowNanos + (FIRST_HOLD_NANOS << doublings);
        return found;
    }

    long beganNanos() {
        return beganNanos;
    }
}
