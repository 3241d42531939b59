package io.kestrel.lab.bench.measure;

import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** The waits that ended since the last look, for plots over time. Thread-safe. */
public final class RecentWaits {
    private static final int DIGITS = 2;

    private final Stripes<Recorder> micros = new Stripes<>(() -> new Recorder(DIGITS));

    public void add(long waitNanos, int calls) {
        micros.mine().recordValueWithCount(Math.max(0, waitNanos / 1000), calls);
    }

    /** NaN if there were none. */
    public double takeP99Ms() {
        var recent = new Histogram(DIGITS);
        for (Recorder stripe : micros.all()) recent.add(stripe.getIntervalHistogram());
        return recent.getTotalCount() == 0 ? Double.NaN : recent.getValueAtPercentile(99) / 1000.0;
    }
}
