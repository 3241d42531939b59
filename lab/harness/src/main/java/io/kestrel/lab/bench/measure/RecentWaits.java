package io.kestrel.lab.bench.measure;

import java.util.concurrent.atomic.AtomicIntegerArray;

/** The waits that ended since the last look, for plots over time. Thread-safe. */
public final class RecentWaits {
    private final Stripes<AtomicIntegerArray> counts = new Stripes<>(() -> new AtomicIntegerArray(Buckets.COUNT));

    public void add(long waitNanos, int calls) {
        counts.mine().addAndGet(Buckets.of(waitNanos), calls);
    }

    /** NaN if there were none. */
    public double takeP99Ms() {
        long[] recent = new long[Buckets.COUNT];
        for (AtomicIntegerArray stripe : counts.takeAll()) {
            for (int bucket = 0; bucket < recent.length; bucket++) recent[bucket] += stripe.get(bucket);
        }
        return Buckets.p99Ms(recent);
    }
}
