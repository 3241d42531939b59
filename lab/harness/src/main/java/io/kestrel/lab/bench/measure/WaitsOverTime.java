package io.kestrel.lab.bench.measure;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/**
 * Waits by the moment at which their calls were meant to start, to about 3%. The seconds can be cut afterwards, from any
 * moment on. Thread-safe.
 */
final class WaitsOverTime {
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final int SLICES_PER_SECOND = 20;
    private static final long SLICE_NANOS = SECOND_NANOS / SLICES_PER_SECOND;
    private static final int BUCKETS_PER_DOUBLING = 24;

    /** The last is for calls with no answer. The one before it reaches a minute. */
    private static final int BUCKETS = 26 * BUCKETS_PER_DOUBLING;

    private final long startNanos;
    private final Map<Integer, AtomicIntegerArray> slices = new ConcurrentHashMap<>();

    WaitsOverTime(long startNanos) {
        this.startNanos = startNanos;
    }

    void answered(long intendedNanos, long waitNanos) {
        double doublings = Math.log(Math.max(1, waitNanos / 1e3)) / Math.log(2);
        count(intendedNanos, Math.min(BUCKETS - 2, (int) Math.ceil(doublings * BUCKETS_PER_DOUBLING)));
    }

    void neverAnswered(long intendedNanos) {
        count(intendedNanos, BUCKETS - 1);
    }

    /** The p99 of each second in turn, of which the last may be cut short. Seconds with no calls are left out. */
    double[] p99MsBySecond(long fromNanos, long untilNanos) {
        int first = (int) Math.ceilDiv(fromNanos - startNanos, SLICE_NANOS);
        int end = (int) ((untilNanos - startNanos) / SLICE_NANOS);
        return IntStream.iterate(first, slice -> slice < end, slice -> slice + SLICES_PER_SECOND)
                .mapToDouble(slice -> p99Ms(slice, Math.min(end, slice + SLICES_PER_SECOND)))
                .filter(p99 -> !Double.isNaN(p99))
                .toArray();
    }

    private void count(long intendedNanos, int bucket) {
        slices.computeIfAbsent((int) ((intendedNanos - startNanos) / SLICE_NANOS), _ -> new AtomicIntegerArray(BUCKETS))
                .incrementAndGet(bucket);
    }

    private double p99Ms(int firstSlice, int endSlice) {
        long[] counts = new long[BUCKETS];
        for (int slice = firstSlice; slice < endSlice; slice++) {
            AtomicIntegerArray own = slices.get(slice);
            for (int bucket = 0; own != null && bucket < BUCKETS; bucket++) counts[bucket] += own.get(bucket);
        }
        Arrays.parallelPrefix(counts, Long::sum);
        long rank = (long) Math.ceil(counts[BUCKETS - 1] * 0.99);
        if (rank == 0) return Double.NaN;
        int bucket = 0;
        while (counts[bucket] < rank) bucket++;
        return bucket == BUCKETS - 1
                ? Double.POSITIVE_INFINITY
                : Math.pow(2, (double) bucket / BUCKETS_PER_DOUBLING) / 1000;
    }
}
