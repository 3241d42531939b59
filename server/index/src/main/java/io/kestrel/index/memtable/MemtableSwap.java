package io.kestrel.index.memtable;

import io.kestrel.index.api.IndexOptions;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Says when the active memtable should end, and has the next one ready by then. The writer must never stop to allocate or copy
 * a large array, which takes tens of milliseconds. So another thread allocates them, and a memtable whose large arrays are full
 * ends early, in favour of a larger one, instead of growing. It is used under the lock of its {@link MemtableList}.
 */
final class MemtableSwap {
    static final double NO_PHASE = -1;

    private static final double PREPARE_AT = 0.8;
    /** From an idle node's memtable to the largest takes two such steps. */
    private static final int GROWTH_WHEN_FULL = 12;

    private static final int GROWTH_WHEN_OLD = 2;
    /** The mix of names varies a little from one memtable to the next. */
    private static final double SLACK = 1.125;
    /** Less than this is allocated sooner than a thread wakes. */
    private static final long LEAST_PREPARED_BYTES = 2 << 20;
    /** The flush of a smaller memtable is over before anyone notices. */
    private static final long LEAST_STAGGERED_BYTES = 16 << 20;
    /** All nodes estimate a memtable's events from the same share of it, since later events find more of their tags there. */
    private static final int SAMPLE_PARTS = 4;

    /** Its thread outlasts a memtable. To start one, the writer would have to wait until that has had a core. */
    private static final Executor ALLOCATOR = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("index-memtable").daemon().factory());

    private final IndexOptions options;
    private @Nullable CompletableFuture<Memtable.Storage> next;
    private double phase = NO_PHASE;

    // Of the active memtable.
    private long sinceNanos;
    private long sinceMillis;
    /** 0 until it has been chosen. */
    private long mostEvents;

    MemtableSwap(IndexOptions options) {
        this.options = options;
    }

    /** See {@link Stagger}. */
    void setPhase(double newPhase) {
        if (options.memtableBytes() >= LEAST_STAGGERED_BYTES) phase = newPhase;
    }

    void onFirstBatch() {
        sinceNanos = System.nanoTime();
        sinceMillis = System.currentTimeMillis();
    }

    /** Returns how full the memtable is. At 1 it should end. */
    double onBatch(Memtable active, long position) {
        long events = position - active.after;
        double full = (double) active.usedBytes() / options.memtableBytes();
        if (mostEvents == 0 && phase >= 0 && full * SAMPLE_PARTS >= 1) {
            long span = Stagger.span(Math.min((long) (events / full), MemtableRun.MAX_DISTANCE));
            mostEvents = Stagger.length(active.after, span, phase);
        }
        full = Math.max(full, (double) events / (mostEvents == 0 ? MemtableRun.MAX_DISTANCE : mostEvents));
        full = Math.max(full, active.fill());
        if (full >= PREPARE_AT) prepare(active, GROWTH_WHEN_FULL);
        return full;
    }

    /** Whether a memtable that is not empty should end for its age, and can without a wait. */
    boolean isOld(Memtable active) {
        long ageMillis = options.flushAge().toMillis();
        long mostNanos = phase < 0 || ageMillis == 0
                ? options.flushAge().toNanos()
                : TimeUnit.MILLISECONDS.toNanos(Stagger.length(sinceMillis, ageMillis, phase));
        if (System.nanoTime() - sinceNanos < mostNanos) return false;
        prepare(active, GROWTH_WHEN_OLD);
        return next == null || next.isDone();
    }

    private void prepare(Memtable active, int growth) {
        if (next != null) return;
        double scale = scale(active, growth);
        if (scale * active.usedBytes() < LEAST_PREPARED_BYTES) return;
        next = CompletableFuture.supplyAsync(active.storageFor(scale), ALLOCATOR);
    }

    private double scale(Memtable active, int growth) {
        return SLACK * Math.min(growth, (double) options.memtableBytes() / Math.max(1, active.usedBytes()));
    }

    /** @param isNeeded false if nothing more will be added */
    Memtable successor(Memtable active, long after, boolean isNeeded) {
        CompletableFuture<Memtable.Storage> prepared = next;
        next = null;
        mostEvents = 0;
        // A memtable that one batch has swollen says nothing about what the next will need.
        if (!isNeeded || active.usedBytes() > options.memtableBytes() + options.sliceBytes())
            return new Memtable(after);
        return new Memtable(
                after,
                prepared != null
                        ? prepared.join()
                        : active.storageFor(scale(active, GROWTH_WHEN_OLD)).get());
    }
}
