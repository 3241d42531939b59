package io.kestrel.lab.bench.measure;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;

/**
 * Waits by the moment at which their calls were meant to start, to about 3%. The seconds can be cut afterwards, from any
 * moment on. Thread-safe.
 */
public final class WaitsOverTime {
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final int SLICES_PER_SECOND = 20;
    private static final long SLICE_NANOS = SECOND_NANOS / SLICES_PER_SECOND;

    /** So many calls that began in one slice of time waited about equally long. */
    public record Count(int slice, int bucket, int calls) {}

    private final long startNanos;
    private final Map<Integer, AtomicIntegerArray> slices = new ConcurrentHashMap<>();

    WaitsOverTime(long startNanos) {
        this.startNanos = startNanos;
    }

    void answered(long intendedNanos, long waitNanos) {
        count(intendedNanos, Buckets.of(waitNanos));
    }

    void neverAnswered(long intendedNanos) {
        count(intendedNanos, Buckets.COUNT - 1);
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

    /** Of the calls that were meant to start between these times after the start. NaN if there were none. */
    double p99Ms(Duration from, Duration until) {
        return p99Ms((int) (from.toNanos() / SLICE_NANOS), (int) Math.ceilDiv(until.toNanos(), SLICE_NANOS));
    }

    List<Count> counts() {
        List<Count> all = new ArrayList<>();
        slices.forEach((slice, counts) -> {
            for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
                if (counts.get(bucket) > 0) all.add(new Count(slice, bucket, counts.get(bucket)));
            }
        });
        return all;
    }

    /** From another that began at the same moment. */
    void add(List<Count> counts) {
        for (Count count : counts) countsOf(count.slice).addAndGet(count.bucket, count.calls);
    }

    private void count(long intendedNanos, int bucket) {
        countsOf((int) ((intendedNanos - startNanos) / SLICE_NANOS)).incrementAndGet(bucket);
    }

    private AtomicIntegerArray countsOf(Integer slice) {
        // Unlike computeIfAbsent, get never takes a lock.
        AtomicIntegerArray counts = slices.get(slice);
        return counts != null ? counts : slices.computeIfAbsent(slice, _ -> new AtomicIntegerArray(Buckets.COUNT));
    }

    private double p99Ms(int firstSlice, int endSlice) {
        long[] counts = new long[Buckets.COUNT];
        for (int slice = firstSlice; slice < endSlice; slice++) {
            AtomicIntegerArray own = slices.get(slice);
            for (int bucket = 0; own != null && bucket < Buckets.COUNT; bucket++) counts[bucket] += own.get(bucket);
        }
        return Buckets.p99Ms(counts);
    }
}
