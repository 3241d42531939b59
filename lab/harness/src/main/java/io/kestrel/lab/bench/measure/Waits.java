package io.kestrel.lab.bench.measure;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;

/** How long one group of callers waited. A call with no answer counts as infinitely slow. Thread-safe. */
public final class Waits {
    private static final int DIGITS = 3;

    private final Stripes micros = new Stripes(DIGITS);
    private final LongAdder unanswered = new LongAdder();

    public void answered(long waitNanos) {
        answered(waitNanos, 1);
    }

    public void answered(long waitNanos, int calls) {
        micros.add(waitNanos, calls);
    }

    public void neverAnswered(long calls) {
        unanswered.add(calls);
    }

    /** For another process to {@link #add}. */
    public String encode() {
        Histogram copy = micros.merged();
        ByteBuffer out = ByteBuffer.allocate(Long.BYTES + copy.getNeededByteBufferCapacity())
                .putLong(unanswered.sum());
        copy.encodeIntoByteBuffer(out);
        return Base64.getEncoder().encodeToString(Arrays.copyOf(out.array(), out.position()));
    }

    public void add(String encoded) {
        ByteBuffer in = ByteBuffer.wrap(Base64.getDecoder().decode(encoded));
        unanswered.add(in.getLong());
        micros.add(Histogram.decodeFromByteBuffer(in, Stripes.LONGEST_MICROS));
    }

    /** A copy of both as they are now. */
    public Waits plus(Waits other) {
        var both = new Waits();
        for (Waits part : List.of(this, other)) {
            both.unanswered.add(part.unanswered());
            both.micros.add(part.micros.merged());
        }
        return both;
    }

    public long unanswered() {
        return unanswered.sum();
    }

    /** Answered or not. */
    public long count() {
        return micros.count() + unanswered.sum();
    }

    /** Infinite if the percentile falls among the unanswered, and 0 if there were no calls. */
    public double percentileMs(double percentile) {
        long rank = (long) Math.ceil(count() * percentile / 100);
        if (rank == 0) return 0;
        for (HistogramIterationValue step : micros.merged().recordedValues()) {
            if (step.getTotalCountToThisValue() >= rank) return step.getValueIteratedTo() / 1000.0;
        }
        return Double.POSITIVE_INFINITY;
    }

    public double p99Ms() {
        return percentileMs(99);
    }
}
