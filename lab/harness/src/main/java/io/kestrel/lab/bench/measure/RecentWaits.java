package io.kestrel.lab.bench.measure;

import org.HdrHistogram.Histogram;

/** The waits that ended since the last look, for plots over time. Thread-safe. */
public final class RecentWaits {
    private static final int DIGITS = 2;

    private final Stripes micros = new Stripes(DIGITS);

    public void add(long waitNanos, int calls) {
        micros.add(waitNanos, calls);
    }

    /** NaN if there were none. */
    public double takeP99Ms() {
        Histogram recent = micros.take();
        return recent.getTotalCount() == 0 ? Double.NaN : recent.getValueAtPercentile(99) / 1000.0;
    }
}
