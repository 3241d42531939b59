package io.kestrel.index.files;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Spreads one flush over the time that the next memtable takes to fill. In one go it takes a whole core for seconds, and a
 * busy node then serves a third less. Only the flusher's own thread ever rests. See journal/overload.md.
 */
public final class FlushRateLimiter {
    private static final int STEPS_PER_LOOK = 256;
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    /** However slowly the next memtable fills, a flush works for this share of the time. */
    private static final int MOST_RESTS_PER_SLICE = 3;
    /** It should be over when the next memtable is this full. */
    private static final double DUE_AT = 0.85;

    private final Thread flusher = Thread.currentThread();
    private final long steps;
    private final DoubleSupplier nextMemtableFull;
    private final LongSupplier clock;
    private final LongConsumer rest;
    private long done;
    private long restedAtNanos;

    /** @param nextMemtableFull from 0 to 1, which ends all rests */
    public FlushRateLimiter(long steps, DoubleSupplier nextMemtableFull) {
        this(steps, nextMemtableFull, System::nanoTime, LockSupport::parkNanos);
    }

    FlushRateLimiter(long steps, DoubleSupplier nextMemtableFull, LongSupplier clock, LongConsumer rest) {
        this.clock = clock;
        this.rest = rest;
        this.restedAtNanos = clock.getAsLong();
        this.steps = steps;
        this.nextMemtableFull = nextMemtableFull;
    }

    /** So many names are written, or read back, or have their summaries brought up to date. */
    public void step(int names) {
        if (!flusher.equals(Thread.currentThread())) return;
        done += names;
        if (done % STEPS_PER_LOOK >= names) return;
        if (clock.getAsLong() - restedAtNanos < SLICE_NANOS) return;
        for (int rests = 0; rests < MOST_RESTS_PER_SLICE && isAhead(); rests++) rest.accept(SLICE_NANOS);
        restedAtNanos = clock.getAsLong();
    }

    private boolean isAhead() {
        return DUE_AT * done > nextMemtableFull.getAsDouble() * steps;
    }
}
