package io.kestrel.lab.bench.measure;

import java.util.concurrent.atomic.AtomicLong;

/** The longest time between two commits, as their callers saw them. Thread-safe. */
public final class Gaps {
    /** Commits closer together than this are not recorded, which keeps the threads off one cache line. */
    private static final long RESOLUTION_NANOS = 100_000;

    private static final long PAUSE_NANOS = 50_000_000;
    private static final long AT_START_NANOS = 1_000_000_000;

    private final long startNanos;
    private final AtomicLong resumedNanos;
    private final AtomicLong lastNanos;
    private final AtomicLong longestNanos = new AtomicLong();

    public Gaps(long startNanos) {
        this.startNanos = startNanos;
        resumedNanos = new AtomicLong(startNanos);
        lastNanos = new AtomicLong(startNanos);
    }

    public void committed(long nowNanos) {
        long last = lastNanos.get();
        if (nowNanos - last < RESOLUTION_NANOS || !lastNanos.compareAndSet(last, nowNanos)) return;
        longestNanos.accumulateAndGet(nowNanos - last, Math::max);
        if (nowNanos - last > PAUSE_NANOS && last - startNanos < AT_START_NANOS)
            resumedNanos.compareAndSet(startNanos, nowNanos);
    }

    /** The end of the pause that a fault at the start has caused, or the start itself if commits went on. */
    long resumedNanos() {
        return resumedNanos.get();
    }

    /** Includes a gap that is still open at {@code nowNanos}. */
    public double longestMs(long nowNanos) {
        return Math.max(longestNanos.get(), nowNanos - lastNanos.get()) / 1e6;
    }
}
