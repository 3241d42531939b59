package io.kestrel.node.admission;

import java.util.concurrent.TimeUnit;

/**
 * Decides which work in a queue has waited too long. A burst may wait a second. Work that waits longer shows an overload,
 * and from then on the queue is kept short, until nothing has been shed for a second. See journal/overload.md.
 *
 * <p>Its clock runs only while work arrives. So a burst with nothing behind it is served however long that takes, and a
 * pause of the process counts as half a second. It is not safe for several threads.
 */
public final class LoadShedder {
    private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long OVERLOADED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private long lastArrivalNanos;
    private long clockNanos = BURST_NANOS;
    private long lastShedNanos;

    /** Work has arrived. Returns the stamp to show to {@link #sheds} when its turn comes. */
    public long onArrival(long nowNanos) {
        clockNanos += Math.clamp(nowNanos - lastArrivalNanos, 0, BURST_NANOS / 2);
        lastArrivalNanos = nowNanos;
        return clockNanos;
    }

    public boolean sheds(long stamp) {
        boolean overloaded = clockNanos - lastShedNanos < BURST_NANOS;
        if (clockNanos - stamp <= (overloaded ? OVERLOADED_NANOS : BURST_NANOS)) return false;
        lastShedNanos = clockNanos;
        return true;
    }
}
