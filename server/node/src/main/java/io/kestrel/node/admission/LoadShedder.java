package io.kestrel.node.admission;

import java.util.concurrent.TimeUnit;

/**
 * Decides which work in a queue has waited too long. A burst may wait a second. Work that waits longer shows an overload,
 * and from then on waits are held to a target, until nothing has been shed for a second. See journal/overload.md.
 *
 * <p>Its clock runs only while work arrives. So a burst with nothing behind it is served however long that takes, and a
 * pause of the process counts as half a second. It is not safe for several threads.
 */
public final class LoadShedder {
    private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final long targetNanos;
    private final int modestRequests;
    private final boolean shedsStandingQueue;
    private long lastArrivalNanos;
    private long clockNanos = BURST_NANOS;
    private long lastShedNanos;
    private long lastShortWaitNanos = clockNanos;

    /** For clients that can send their whole backlog. A queue that stands is then only a bulk loader's window. */
    public LoadShedder() {
        this(TimeUnit.MILLISECONDS.toNanos(50), 64, false);
    }

    private LoadShedder(long targetNanos, int modestRequests, boolean shedsStandingQueue) {
        this.targetNanos = targetNanos;
        this.modestRequests = modestRequests;
        this.shedsStandingQueue = shedsStandingQueue;
    }

    /**
     * For clients with one request to a connection. Their backlog waits out of sight, for a free connection, and drains only
     * if answers are quick. So a second in which no wait meets the target is an overload too, and all count as one client.
     */
    public static LoadShedder forConnectionPools() {
        return new LoadShedder(TimeUnit.MILLISECONDS.toNanos(20), 16, true);
    }

    /** Work has arrived. Returns the stamp to show to {@link #sheds} when its turn comes. */
    public long onArrival(long nowNanos) {
        clockNanos += Math.clamp(nowNanos - lastArrivalNanos, 0, BURST_NANOS / 2);
        lastArrivalNanos = nowNanos;
        return clockNanos;
    }

    public long waitedNanos(long stamp) {
        return clockNanos - stamp;
    }

    /** @param othersWaiting of the same client. One with few is not the cause, and would just send them again. */
    public boolean sheds(long stamp, int othersWaiting) {
        long waitedNanos = waitedNanos(stamp);
        if (waitedNanos <= targetNanos || othersWaiting < modestRequests) {
            lastShortWaitNanos = clockNanos;
            return false;
        }
        boolean overloaded = waitedNanos > BURST_NANOS
                || clockNanos - lastShedNanos < BURST_NANOS
                || (shedsStandingQueue && clockNanos - lastShortWaitNanos > BURST_NANOS);
        if (overloaded) lastShedNanos = clockNanos;
        return overloaded;
    }
}
