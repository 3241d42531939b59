package io.kestrel.lab.bench.measure;

import java.util.Arrays;

/** Waits counted in buckets that are 3% wide. It costs one increment a wait, where a full histogram costs several. */
final class Buckets {
    private static final int BITS = 5;
    private static final int PER_DOUBLING = 1 << BITS;

    /** The last is for calls with no answer. The one before it begins at about a minute. */
    static final int COUNT = 22 * PER_DOUBLING;

    private Buckets() {}

    static int of(long waitNanos) {
        long micros = Math.max(0, waitNanos / 1000);
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(micros) - BITS - 1);
        return Math.min(COUNT - 2, shift * PER_DOUBLING + (int) (micros >> shift));
    }

    /** The top of the bucket that holds it, or NaN if all are empty. */
    static double p99Ms(long[] counts) {
        long left = (long) Math.ceil(Arrays.stream(counts).sum() * 0.99);
        if (left == 0) return Double.NaN;
        int bucket = -1;
        while (left > 0) left -= counts[++bucket];
        if (bucket == COUNT - 1) return Double.POSITIVE_INFINITY;
        int shift = Math.max(0, bucket / PER_DOUBLING - 1);
        return ((bucket - shift * PER_DOUBLING + 1L) << shift) / 1000.0;
    }
}
