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
    /** With more, a backlog drains too slowly. */
    private static final int FAVOURED_ONE_IN = 8;

    private static final int WRITES_PATIENCE = 4;

    private final long targetNanos;
    private final int modestRequests;
    private final boolean shedsStandingQueue;
    private long lastArrivalNanos;
    private long clockNanos = BURST_NANOS;
    private long lastShedNanos;
    private long lastLongWaitNanos;
    private long standingSinceNanos;
    private long requests;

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
     * if answers are quick. So a second of waits beyond the target is an overload too, and all count as one client.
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

    /**
     * True of every eighth request. A large pool replaces each request that is refused at once, and one pass of refusals can outlast
     * the target. Without these, next to nothing would then be served.
     */
    public boolean favoursNext() {
        return requests++ % FAVOURED_ONE_IN == 0;
    }

    /** @param othersWaiting of the same client. One with few is not the cause, and would just send them again. */
    public boolean sheds(long stamp, int othersWaiting) {
        return sheds(stamp, othersWaiting, false);
    }

    /** @param favoured whether it may wait as long as a burst, also in an overload */
    public boolean sheds(long stamp, int othersWaiting, boolean favoured) {
        return sheds(stamp, othersWaiting, favoured ? BURST_NANOS : targetNanos, shedsStandingQueue);
    }

    /**
     * For a call with a stream of its own. A connection has only so many, and the rest of its backlog waits out of sight, as a
     * pool's does. One or two such connections may be a bulk loader's, but a queue of more that stands is an overload.
     *
     * @param writes a write may wait longer, since refusing it wastes the read that led to it
     */
    public boolean shedsCall(long stamp, int othersWaiting, int otherConnections, boolean writes) {
        return sheds(stamp, othersWaiting, writes ? WRITES_PATIENCE * targetNanos : targetNanos, otherConnections >= 2);
    }

    private boolean sheds(long stamp, int othersWaiting, long allowedNanos, boolean shedsIfStanding) {
        long waitedNanos = waitedNanos(stamp);
        if (waitedNanos <= targetNanos || othersWaiting < modestRequests) return false;
        // A short wait does not show that the queue is gone. A loop that empties its queue at each pass over the
        // sockets has some
        // in every pass, while the next requests gather unread. It takes a while in which nothing waited long.
        if (stamp - lastLongWaitNanos > 2 * targetNanos) standingSinceNanos = clockNanos;
        lastLongWaitNanos = clockNanos;
        if (waitedNanos <= allowedNanos) return false;
        boolean overloaded = waitedNanos > BURST_NANOS
                || hasShedLately()
                || (shedsIfStanding && clockNanos - standingSinceNanos > BURST_NANOS);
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
