package io.kestrel.node.copy;

import io.kestrel.node.watch.AppendWaits;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides for what share of the time a copy's threads work. They may share links, disks and cores with the voters, so it is the
 * highest share at which appends wait about as long as they usually do. No answer depends on it. Thread-safe.
 */
final class CopyPace {
    private static final double FIRST_SHARE = 0.6;
    private static final double SLOWER = 0.75;
    private static final double FASTER_BY = 0.1;

    /** A voter that is away is a risk, so the buyers may make that last four times as long, and no longer. */
    private static final double LEAST_SHARE = 0.25;

    /** Of the mean wait. The p99 rises faster, but a quarter of a second has too few samples of it. */
    private static final double TOLERATED_FACTOR = 1.25;

    private static final long TOLERATED_MICROS = 250;
    private static final int LEAST_APPENDS = 10;

    /** A round of segments must bring so many times what the log grows by meanwhile, or the next is held back less. */
    private static final int LEAST_MULTIPLE_OF_GROWTH = 3;

    /** After so long at the least share, the load itself may have changed. Silence lets the voters find out what is usual now. */
    private static final long LONGEST_AT_LEAST_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Map<String, AppendWaits.Report> lastReports = new HashMap<>();
    private volatile double share = FIRST_SHARE;
    private double leastShare = LEAST_SHARE;
    private boolean wereSlow;
    private long lastAboveLeastNanos;
    private long silentUntilNanos;

    CopyPace(long nowNanos) {
        lastAboveLeastNanos = nowNanos;
        silentUntilNanos = nowNanos;
    }

    /** Above 0, and at most 1. */
    double share() {
        return share;
    }

    synchronized void onReport(String voter, AppendWaits.Report now) {
        AppendWaits.Report before = lastReports.put(voter, now);
        if (before == null || now.usualMicros() == AppendWaits.UNKNOWN) return;
        long appends = now.appends() - before.appends();
        wereSlow |= appends >= LEAST_APPENDS
                && now.micros() - before.micros() > appends * (TOLERATED_FACTOR * now.usualMicros() + TOLERATED_MICROS);
    }

    /** Ends an interval. Returns whether to ask the voters for the next reports. */
    synchronized boolean review(long nowNanos) {
        if (nowNanos - silentUntilNanos < 0) return false;
        double next = Math.clamp(wereSlow ? share * SLOWER : share + FASTER_BY, leastShare, 1);
        share = next;
        wereSlow = false;
        if (next > leastShare) lastAboveLeastNanos = nowNanos;
        if (nowNanos - lastAboveLeastNanos < LONGEST_AT_LEAST_NANOS) return true;
        silentUntilNanos = nowNanos + AppendWaits.MEMORY.toNanos();
        lastAboveLeastNanos = silentUntilNanos;
        return false;
    }

    /** So catching up ends however the buyers fare, if it would at full speed. */
    synchronized void onRound(long copiedEvents, long newEvents) {
        if (copiedEvents < LEAST_MULTIPLE_OF_GROWTH * newEvents) leastShare = Math.min(1, 2 * leastShare);
    }
}
