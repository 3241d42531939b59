package io.kestrel.client;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Tells a lasting overload from a burst, and from the backlog that an outage leaves. Those two drain by themselves, so
 * their calls should wait. In an overload the backlog keeps growing although the cluster answers, and only refusing new
 * calls keeps it short enough to be gone soon after the load eases. See journal/overload.md.
 */
final class Overload {
    private static final long SHORTEST_WATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);
    private static final long LONGEST_WATCH_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** It takes a second at three times the cluster's rate to pile up this much work, and four at one and a half. */
    private static final long MOST_GROWTH_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A new leader is slow until its code has been compiled. */
    private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(6);

    private static final long REVIEW_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final double BEARABLE_DEMAND = 1.25;
    private static final double HEAVY_DEMAND = 1.6;
    private static final int LEAST_GROWTH = 32;
    private static final int LEAST_WAITING = 4;

    private final AtomicInteger refusals = new AtomicInteger();
    private long watchedSinceNanos;
    private int backlogThen;
    private long arrivals;

    private boolean inGrace;
    private long outageNanos;
    private boolean lasting;
    private boolean heavy;
    private int mostWaiting;
    private volatile boolean full;

    /** Whether to refuse a new call. Any thread may ask. */
    boolean refuses() {
        if (!full) return false;
        refusals.incrementAndGet();
        return true;
    }

    void onArrival() {
        arrivals++;
    }

    void onQueueChanged(int waiting) {
        boolean fullNow = lasting && waiting >= mostWaiting;
        if (full != fullNow) full = fullNow;
    }

    /** What piled up meanwhile says nothing about the cluster. */
    void onOwnPause(int backlog, long nowNanos) {
        restartWatch(backlog, nowNanos);
    }

    void onOutage(long nowNanos) {
        inGrace = true;
        outageNanos = nowNanos;
    }

    /**
     * Ends an interval.
     *
     * @param oldest the call that has been held back longest, if any is
     * @param started in this interval; in an overload, as many may wait
     */
    void review(int inFlight, int waiting, @Nullable Call<?> oldest, int started, long nowNanos) {
        int backlog = inFlight + waiting;
        long nanos = nowNanos - watchedSinceNanos;
        long served = arrivals - (backlog - backlogThen);
        inGrace &= nowNanos - outageNanos < GRACE_NANOS;

        if (lasting) {
            if (nanos >= REVIEW_NANOS) {
                long demand = arrivals + refusals.get();
                lasting = demand > BEARABLE_DEMAND * served;
                heavy = served > 0 && demand > HEAVY_DEMAND * served;
                restartWatch(backlog, nowNanos);
            }
        } else if (oldest == null) {
            restartWatch(backlog, nowNanos);
        } else if (nanos >= SHORTEST_WATCH_NANOS) {
            double servedPerNano = (double) served / nanos;
            lasting = (!inGrace && backlog - backlogThen > Math.max(LEAST_GROWTH, servedPerNano * MOST_GROWTH_NANOS))
                    || (served > 0 && isTooLong(waiting / servedPerNano, oldest, nowNanos));
            if (lasting || inGrace || nanos > LONGEST_WATCH_NANOS) restartWatch(backlog, nowNanos);
        }
        mostWaiting = Math.max(LEAST_WAITING, started);
        onQueueChanged(waiting);
    }

    /**
     * How many of the oldest to refuse now. They joined while it might still have been a burst, and would take seconds to
     * serve. Half go at a time, since so many answers at once would stall the client.
     */
    int takeSurplus(int waiting) {
        int surplus = heavy ? Math.max(0, waiting / 2 - mostWaiting) : 0;
        // They leave the backlog without having been served.
        backlogThen -= surplus;
        return surplus;
    }

    /** Even the mildest overload builds such a queue in the end. */
    private static boolean isTooLong(double nextWaitNanos, Call<?> oldest, long nowNanos) {
        long bearableNanos = (oldest.deadlineNanos - oldest.sinceNanos) / 3;
        return nextWaitNanos > bearableNanos && nowNanos - oldest.sinceNanos > bearableNanos;
    }

    private void restartWatch(int backlog, long nowNanos) {
        watchedSinceNanos = nowNanos;
        backlogThen = backlog;
        arrivals = 0;
        refusals.set(0);
    }
}
