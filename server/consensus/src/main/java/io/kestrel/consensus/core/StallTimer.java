package io.kestrel.consensus.core;

/** Measures for how long work has waited while nothing got done. */
public final class StallTimer {
    private boolean waited;
    private long lastProgress;
    private long sinceNanos;

    /** @param progress any number that changes when work gets done */
    public long stalledNanos(boolean workWaits, long progress, long nowNanos) {
        if (!waited || !workWaits || progress != lastProgress) sinceNanos = nowNanos;
        waited = workWaits;
        lastProgress = progress;
        return nowNanos - sinceNanos;
    }
}
