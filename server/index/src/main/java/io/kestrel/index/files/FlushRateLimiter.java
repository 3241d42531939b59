package io.kestrel.index.files;

import io.kestrel.log.io.BusyCores;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Spreads one flush over the time that the next memtable takes to fill. In one go it takes a whole core for seconds, and a
 * busy node then serves a third less. It keeps to that time while things are calm, so that it can sit out a {@linkplain BusyCores rush}.
 * All threads of a flush rest together. See journal/background-work.md.
 */
public final class FlushRateLimiter {
    private static final int STEPS_PER_LOOK = 256;
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    /** However slowly the next memtable fills, a flush works for this share of the time. */
    private static final int MOST_RESTS_PER_SLICE = 3;
    /** It should be over when the next memtable is this full. */
    private static final double DUE_AT = 0.85;
    /** Up to so many memtables late, it gives way on cores that are merely busy. Even the nap that finds that out queues for one. */
    private static final double MOST_LATE_IN_CALM = 0.15;
    /** In a rush it may be so many memtables later. With much more, the next flush would begin in a hurry. */
    private static final double MOST_LATE = 1;
    /** Several threads catch up sooner. Commits wait once three newer memtables are full. */
    private static final double MOST_LATE_WITH_HELPERS = 1.5;

    private final Thread flusher = Thread.currentThread();
    private final long steps;
    private final DoubleSupplier newerMemtables;
    private final BusyCores cores;
    private final LongSupplier clock;
    private final LongConsumer rest;
    /** The flusher's own steps since its last look. */
    private int unseen;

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
        if (flusher.equals(Thread.currentThread())) {
            unseen += names;
            if (unseen < STEPS_PER_LOOK) return;
            look(unseen, MOST_LATE);
            unseen = 0;
        } else if (ThreadLocalRandom.current().nextInt(STEPS_PER_LOOK) < names) {
            // A sample spares the helpers a shared counter.
            look(Math.max(names, STEPS_PER_LOOK), MOST_LATE_WITH_HELPERS);
        }
    }

    /** For the flusher, before it begins with a sort that cannot rest. */
    public synchronized void sitOutARush(boolean hasHelpers) {
        if (cores.isRush()) giveWay(hasHelpers ? MOST_LATE_WITH_HELPERS : MOST_LATE);
    }

    /** It rests with the lock, so the flush's other threads stop at their next look. */
    private synchronized void look(int names, double mostLate) {
        done += names;
        if (clock.getAsLong() - restedAtNanos < SLICE_NANOS) return;
        for (int rests = 0; rests < MOST_RESTS_PER_SLICE && lateness() < 0; rests++) rest.accept(SLICE_NANOS);
        giveWay(mostLate);
    }

    private void giveWay(double mostLate) {
        cores.giveWay(() -> lateness() < (cores.isRush() ? mostLate : MOST_LATE_IN_CALM) ? 1 : 0);
        restedAtNanos = clock.getAsLong();
    }

    /** In memtables. It is negative while the flush is ahead. */
    private double lateness() {
        return newerMemtables.getAsDouble() - DUE_AT * Math.min(1, (double) done / steps);
    }
}
