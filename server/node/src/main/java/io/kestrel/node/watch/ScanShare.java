package io.kestrel.node.watch;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The share of this node's cores that one token's scans may have. It is the highest at which appends wait about as long as they usually
 * do, so a flood that hurts nobody is not held back. No answer depends on it. Thread-safe.
 */
public final class ScanShare {
    /** Appends may be slow for reasons of their own, and scans must still end. */
    static final double LEAST = 1.0 / 16;

    static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** After so long with no crowd of scans, what was found of the last one says nothing. */
    private static final long FORGET_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final double SLOWER = 0.5;
    private static final double FASTER = 1.1;

    /** Of the mean wait, since an interval has too few samples of the p99. */
    private static final double TOLERATED_FACTOR = 1.5;

    private static final long TOLERATED_MICROS = 500;
    private static final int LEAST_APPENDS = 5;

    private final Supplier<AppendWaits.Report> waits;
    private AppendWaits.Report last = new AppendWaits.Report(0, 0, AppendWaits.UNKNOWN);
    private long reviewedNanos;
    private double share = 1;

    ScanShare(Supplier<AppendWaits.Report> waits, long nowNanos) {
        this.waits = waits;
        reviewedNanos = nowNanos - FORGET_NANOS;
    }

    /** Above 0, and 1 for no limit. While it is asked for, the waits of appends do not count as usual. */
    public synchronized double at(long nowNanos) {
        long elapsedNanos = nowNanos - reviewedNanos;
        if (elapsedNanos < REVIEW_NANOS) return share;
        AppendWaits.Report now = waits.get();
        long appends = now.appends() - last.appends();
        boolean areSlow = now.usualMicros() != AppendWaits.UNKNOWN
                && appends >= LEAST_APPENDS
                && now.micros() - last.micros() > appends * (TOLERATED_FACTOR * now.usualMicros() + TOLERATED_MICROS);
        share = elapsedNanos >= FORGET_NANOS ? 1 : Math.clamp(share * (areSlow ? SLOWER : FASTER), LEAST, 1);
        last = now;
        reviewedNanos = nowNanos;
        return share;
    }
}
