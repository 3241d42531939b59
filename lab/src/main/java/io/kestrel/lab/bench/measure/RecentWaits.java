package io.kestrel.lab.bench.measure;

import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** The waits that ended since the last look, for plots over time. Thread-safe. */
public final class RecentWaits {
    private final Recorder micros = new Recorder(2);

    public void add(long waitNanos, int calls) {
        micros.recordValueWithCount(Math.max(0, waitNanos / 1000), calls);
    }

    /** NaN if there were none. */
    public double takeP99Ms() {
        Histogram recent = micros.getIntervalHistogram();
        return recent.getTotalCount() == 0 ? Double.NaN : recent.getValueAtPercentile(99) / 1000.0;
    }
}
