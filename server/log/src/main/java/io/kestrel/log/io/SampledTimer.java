package io.kestrel.log.io;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * A histogram of waits that times about a thousand calls a second, however many there are. It picks one call in {@code
 * stride} at random and counts it {@code stride} times, so a quiet node times every call and a busy one stays unbiased.
 */
public final class SampledTimer {
    /**
     * A percentile can be off by the width of its bucket, so above a millisecond each bound is at most twice the last. Calls
     * that time out end just after the default 5 s, which is why a bound follows that closely.
     */
    private static final long[] BOUNDS_MICROS = DoubleStream.of(
                    0.1, 0.25, 0.5, 1, 1.5, 2.5, 5, 7.5, 10, 15, 20, 30, 50, 75, 100, 150, 250, 350, 500, 750, 1000,
                    1500, 2000, 2500, 3000, 4000, 5000, 5250, 7500, 10_000, 15_000, 30_000, 60_000)
            .mapToLong(millis -> Math.round(millis * 1000))
            .toArray();

    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);
    private static final int SAMPLES_PER_SECOND = 1000;

    private final LongSupplier nanos;
    private final AtomicLongArray counts = new AtomicLongArray(BOUNDS_MICROS.length + 1);
    private final LongAdder sumMicros = new LongAdder();
    private volatile int stride = 1;
    private long windowStartNanos;
    private long callsInWindow;

    public SampledTimer(LongSupplier nanos) {
        this.nanos = nanos;
        windowStartNanos = nanos.getAsLong();
    }

    /** Times {@code call} from now, if it is picked. */
    public void watch(CompletableFuture<?> call) {
        int weight = pickOne();
        if (weight == 0) return;
        long startNanos = nanos.getAsLong();
        call.whenComplete((_, _) -> record((nanos.getAsLong() - startNanos) / 1000, weight));
    }

    /** Times a call that has just ended, if it is picked. */
    public void ended(long startNanos) {
        int weight = pickOne();
        if (weight > 0) record((nanos.getAsLong() - startNanos) / 1000, weight);
    }

    /** How many calls this one stands for, or 0. */
    public int pickOne() {
        int weight = stride;
        if (weight > 1 && ThreadLocalRandom.current().nextInt(weight) != 0) return 0;
        adaptStride(nanos.getAsLong(), weight);
        return weight;
    }

    public long count() {
        return IntStream.range(0, counts.length()).mapToLong(counts::get).sum();
    }

    public long sumMicros() {
        return sumMicros.sum();
    }

    /** The last count is of the waits beyond the last bound. */
    public Map<String, Object> details() {
        return Map.of(
                "boundsMicros", Arrays.stream(BOUNDS_MICROS).boxed().toList(),
                "counts",
                        IntStream.range(0, counts.length())
                                .mapToObj(counts::get)
                                .toList(),
                "sumMicros", sumMicros.sum());
    }

    private synchronized void adaptStride(long nowNanos, int weight) {
        callsInWindow += weight;
        long elapsedNanos = nowNanos - windowStartNanos;
        if (elapsedNanos < SECOND) return;
        stride = (int) Math.max(1, (double) callsInWindow * SECOND / elapsedNanos / SAMPLES_PER_SECOND);
        windowStartNanos = nowNanos;
        callsInWindow = 0;
    }

    /** For a call that {@link #pickOne} has picked, here or in another timer. */
    public void record(long micros, int weight) {
        int found = Arrays.binarySearch(BOUNDS_MICROS, micros);
        counts.addAndGet(found >= 0 ? found : -found - 1, weight);
        sumMicros.add(micros * weight);
    }
}
