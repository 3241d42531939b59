package io.kestrel.index.files;

import io.kestrel.log.io.BusyCores;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Spreads one flush over the time that the next memtable takes to fill. In one go it takes a whole core for seconds, and a
 * busy node then serves a third less. While the cores are {@linkplain BusyCores busy} it may fall somewhat behind.
 * Only the flusher's own thread ever rests. See journal/overload.md.
 */
public final class FlushRateLimiter {
    private static final int STEPS_PER_LOOK = 256;
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    /** However slowly the next memtable fills, a flush works for this share of the time. */
    private static final int MOST_RESTS_PER_SLICE = 3;
    /** It should be over when the next memtable is this full. */
    private static final double DUE_AT = 0.85;
    /** In a rush it may be so many memtables later. With much more, the next flush would begin in a hurry. */
    private static final double MOST_LATE = 1;

    private final Thread flusher = Thread.currentThread();
    private final long steps;
    private final DoubleSupplier newerMemtables;
    private final BusyCores cores;
    private final LongSupplier clock;
    private final LongConsumer rest;
    private long done;
    private long restedAtNanos;

    /** @param newerMemtables how many have been filled since this one, with the share of the one that is being written */
    public FlushRateLimiter(long steps, DoubleSupplier newerMemtables, BusyCores cores) {
        this(steps, newerMemtables, cores, System::nanoTime, LockSupport::parkNanos);
    }

    FlushRateLimiter(
            long steps, DoubleSupplier newerMemtables, BusyCores cores, LongSupplier clock, LongConsumer rest) {
        this.clock = clock;
        this.rest = rest;
        this.restedAtNanos = clock.getAsLong();
        this.steps = steps;
        this.newerMemtables = newerMemtables;
        this.cores = cores;
    }

    /** So many names are written, or read back, or have their summaries brought up to date. */
    public void step(int names) {
        if (!flusher.equals(Thread.currentThread())) return;
        done += names;
        if (done % STEPS_PER_LOOK >= names) return;
        if (clock.getAsLong() - restedAtNanos < SLICE_NANOS) return;
        for (int rests = 0; rests < MOST_RESTS_PER_SLICE && lateness() < 0; rests++) rest.accept(SLICE_NANOS);
        cores.giveWay(() -> 1 - lateness() / MOST_LATE);
        restedAtNanos = clock.getAsLong();
    }

    /** In memtables. It is negative while the flush is ahead. */
    private double lateness() {
        return newerMemtables.getAsDouble() - DUE_AT * Math.min(1, (double) done / steps);
    }
}
