package io.kestrel.node.work;

import io.kestrel.log.io.BusyCores;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Paces one thread's reading, and ends it when it is no longer wanted. */
public final class ReadThrottle implements LongConsumer {
    private static final long SHORTEST_NAP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long LONGEST_NAP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final LongSupplier bytesPerSecond;
    private final IntSupplier restFactor;
    private final BooleanSupplier stopping;
    private final BusyCores cores = new BusyCores();
    private long resumedNanos = System.nanoTime();
    private long paidUntilNanos = System.nanoTime();
    private long bytes;

    /** @param restFactor it also rests this many times as long as it took, so it yields when the cores or the disk are short. Unless that is 0, it rests through a rush too. */
    public ReadThrottle(LongSupplier bytesPerSecond, IntSupplier restFactor, BooleanSupplier stopping) {
        this.restFactor = restFactor;
        this.bytesPerSecond = bytesPerSecond;
        this.stopping = stopping;
    }

    /** @throws CancellationException once {@code stopping} says so */
    @Override
    public void accept(long bytesRead) {
        bytes += bytesRead;
        long nowNanos = System.nanoTime();
        long forBytesNanos = (long) (1e9 * (double) bytesRead / (double) bytesPerSecond.getAsLong());
        long forWorkNanos = restFactor.getAsInt() * Math.min(nowNanos - resumedNanos, LONGEST_NAP_NANOS);
        paidUntilNanos = Math.max(paidUntilNanos, nowNanos) + Math.max(forBytesNanos, forWorkNanos);
        if (forWorkNanos > 0 && cores.isRush()) cores.rest(() -> stopping.getAsBoolean() ? 0 : 1);
        while (true) {
            requireWanted();
            resumedNanos = System.nanoTime();
            long ahead = paidUntilNanos - resumedNanos;
            if (ahead < SHORTEST_NAP_NANOS) return;
            LockSupport.parkNanos(Math.min(ahead, LONGEST_NAP_NANOS));
        }
    }

    /** @throws CancellationException once {@code stopping} says so */
    public void requireWanted() {
        if (stopping.getAsBoolean()) throw new CancellationException("the reading is no longer wanted");
    }

    /** Runs work that has a pace of its own, and so earns no rest here. */
    public void excluding(Runnable work) {
        long beganNanos = System.nanoTime();
        work.run();
        resumedNanos += System.nanoTime() - beganNanos;
    }

    public long bytes() {
        return bytes;
    }
}
