package io.kestrel.client;

import java.util.concurrent.TimeUnit;

/**
 * Tells a lasting overload from a burst, and from the backlog that an outage leaves. Those two drain by themselves, so
 * their calls should wait. In an overload the backlog keeps growing although the cluster answers, and only refusing new
 * calls keeps it short enough to be gone soon after the load eases.
 */
final class Overload {
    private static final long SHORTEST_WATCH_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long LONGEST_WATCH_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** It takes a second at three times the cluster's rate to pile up this much work, and four at one and a half. */
    private static final long MOST_GROWTH_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final int LEAST_GROWTH = 32;
    private static final int LEAST_WAITING = 4;

    private long watchedSinceNanos;
    private int backlogThen;
    private long arrivals;

    private boolean lasting;
    private long lastCrowdedNanos;
    private int mostWaiting;

    private volatile boolean refusesNewCalls;

    /** Any thread may ask. */
    boolean refusesNewCalls() {
        return refusesNewCalls;
    }

    void onArrival() {
        arrivals++;
    }

    void onQueueChanged(int waiting) {
        boolean full = lasting && waiting >= mostWaiting;
        if (full != refusesNewCalls) refusesNewCalls = full;
    }

    /** Ends an interval in which nothing was held back, or the cluster did not answer. */
    void restartWatch(int backlog, long nowNanos) {
        watchedSinceNanos = nowNanos;
        backlogThen = backlog;
        arrivals = 0;
    }

    /**
     * Ends an interval in which calls were held back while the cluster answered.
     *
     * @param runningLate the oldest has used up much of its timeout, as it does in time under the mildest overload
     */
    void watch(int backlog, boolean runningLate, long nowNanos) {
        long nanos = nowNanos - watchedSinceNanos;
        int growth = backlog - backlogThen;
        double servedPerNano = (double) (arrivals - growth) / nanos;
        boolean growing =
                nanos >= SHORTEST_WATCH_NANOS && growth > Math.max(LEAST_GROWTH, servedPerNano * MOST_GROWTH_NANOS);
        if (growing || runningLate) {
            lasting = true;
            lastCrowdedNanos = nowNanos;
        }
        if (growing || nanos > LONGEST_WATCH_NANOS) restartWatch(backlog, nowNanos);
    }

    /** Ends any interval. As many may wait as were started in it. */
    void resize(int started, int waiting, long nowNanos) {
        if (waiting >= mostWaiting / 2) lastCrowdedNanos = nowNanos;
        else if (nowNanos - lastCrowdedNanos > SHORTEST_WATCH_NANOS) lasting = false;
        mostWaiting = Math.max(LEAST_WAITING, started);
        onQueueChanged(waiting);
    }
}
