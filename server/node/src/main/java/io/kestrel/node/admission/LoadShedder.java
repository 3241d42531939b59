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

    /**
     * Whether work has waited too much of its time, however little its client asks: half, or in an overload an eighth. Hundreds of
     * connections with one request each are all modest. Their queue would stand at the deadline, so that all that is served comes too
     * late, and a connection that carries many requests would get one turn in all that time.
     */
    public boolean isTooLate(long stamp, long leftNanos) {
        boolean late = waitedNanos(stamp) > (hasShedLately() ? leftNanos / 7 : leftNanos);
        // A caller with a very short timeout is no sign of an overload.
        if (late && waitedNanos(stamp) > 4 * targetNanos) lastShedNanos = clockNanos;
        return late;
    }

    /** @param othersWaiting of the same client. One with few is not the cause, and would just send them again. */
    public boolean sheds(long stamp, int othersWaiting) {
        long waitedNanos = waitedNanos(stamp);
        if (waitedNanos <= targetNanos || othersWaiting < modestRequests) {
            lastShortWaitNanos = clockNanos;
            return false;
        }
        boolean overloaded = waitedNanos > BURST_NANOS
                || hasShedLately()
                || (shedsStandingQueue && clockNanos - lastShortWaitNanos > BURST_NANOS);
        if (overloaded) lastShedNanos = clockNanos;
        return overloaded;
    }

    private long waitedNanos(long stamp) {
        return clockNanos - stamp;
    }

    private boolean hasShedLately() {
        return clockNanos - lastShedNanos < BURST_NANOS;
    }
}
