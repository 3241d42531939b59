package io.kestrel.consensus.slow;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The mean of a wait, weighted by time, in each of the last three seconds. They move on a quarter of a second at a time. */
final class RecentWaits {
    static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int SLICES_A_SECOND = 4;
    private static final int SECONDS = 3;
    private static final int SLICES = SECONDS * SLICES_A_SECOND;

    private final double[] sums = new double[SLICES + 1];
    private final long[] weights = new long[SLICES + 1];
    private int endedSlices;

    /** Whatever came during {@code forNanos} had to wait {@code waitNanos}. */
    void add(long waitNanos, long forNanos) {
        sums[SLICES] += (double) waitNanos * forNanos;
        weights[SLICES] += forNanos;
    }

    void endSlice() {
        System.arraycopy(sums, 1, sums, 0, SLICES);
        System.arraycopy(weights, 1, weights, 0, SLICES);
        sums[SLICES] = 0;
        weights[SLICES] = 0;
        endedSlices = Math.min(endedSlices + 1, SLICES);
    }

    void clear() {
        Arrays.fill(sums, 0);
        Arrays.fill(weights, 0);
        endedSlices = 0;
    }

    /** Null until three seconds are known. A second in which nothing waited counts as quick. */
    @Nullable
    WaitRange range() {
        if (endedSlices < SLICES) return null;
        long bestMicros = Long.MAX_VALUE;
        long worstMicros = 0;
        for (int first = 0; first < SLICES; first += SLICES_A_SECOND) {
            double sum = Arrays.stream(sums, first, first + SLICES_A_SECOND).sum();
            long weight = Arrays.stream(weights, first, first + SLICES_A_SECOND).sum();
            long meanMicros = weight == 0 ? 0 : (long) (sum / weight / 1000);
            bestMicros = Math.min(bestMicros, meanMicros);
            worstMicros = Math.max(worstMicros, meanMicros);
        }
        return new WaitRange(bestMicros, worstMicros);
    }
}
