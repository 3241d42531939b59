package io.kestrel.log.io;

import java.util.concurrent.TimeUnit;

/**
 * How long requests wait, lately and as a rule. On cores that are always full a rush wakes no thread later, but makes a backlog, and
 * this shows it. Thread-safe.
 */
final class RequestWaits {
    /** Nobody notices less. */
    private static final long LEAST_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    /** So that one request cannot make a backlog. */
    private static final long MOST_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int LATEST_REQUESTS = 64;
    private static final long STALE_NANOS = TimeUnit.SECONDS.toNanos(1);

    // The usual wait soon forgets a slow start, and a rush hardly raises it.
    private static final double FALLS_OVER_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final double RISES_OVER_NANOS = TimeUnit.SECONDS.toNanos(15);

    private static final int BACKLOG_FACTOR = 2;

    /** A backlog lasts down to this share of the wait at which it begins, or the relief of the first rest would end it. */
    private static final double ENDS_AT = 2.0 / 3;

    private double latestNanos;
    private double usualNanos = MOST_NANOS;
    private long notedNanos;
    private boolean isBacklog;

    synchronized void note(long waitNanos, long nowNanos) {
        latestNanos += (Math.clamp(waitNanos, 0, MOST_NANOS) - latestNanos) / LATEST_REQUESTS;
        double share = Math.clamp(nowNanos - notedNanos, 0, STALE_NANOS)
                / (latestNanos < usualNanos ? FALLS_OVER_NANOS : RISES_OVER_NANOS);
        // By ratios, since waits differ a hundredfold.
        usualNanos *= Math.pow(Math.max(1, latestNanos) / usualNanos, share);
        double beginsAtNanos = Math.max((double) LEAST_NANOS, BACKLOG_FACTOR * usualNanos);
        isBacklog = latestNanos > (isBacklog ? ENDS_AT : 1) * beginsAtNanos;
        notedNanos = nowNanos;
    }

    synchronized boolean isBacklog(long nowNanos) {
        return isBacklog && nowNanos - notedNanos < STALE_NANOS;
    }
}
