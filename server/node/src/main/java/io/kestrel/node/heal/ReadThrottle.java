package io.kestrel.node.heal;

import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Paces one thread's reading, and ends it when the node stops. */
final class ReadThrottle implements LongConsumer {
    private static final long SHORTEST_NAP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long LONGEST_NAP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final LongSupplier bytesPerSecond;
    private final BooleanSupplier stopping;
    private long paidUntilNanos = System.nanoTime();
    private long bytes;

    ReadThrottle(LongSupplier bytesPerSecond, BooleanSupplier stopping) {
        this.bytesPerSecond = bytesPerSecond;
        this.stopping = stopping;
    }

    /** @throws CancellationException if the node is stopping */
    @Override
    public void accept(long bytesRead) {
        bytes += bytesRead;
        paidUntilNanos = Math.max(paidUntilNanos, System.nanoTime())
                + (long) (1e9 * (double) bytesRead / (double) bytesPerSecond.getAsLong());
        while (!stopping.getAsBoolean()) {
            long ahead = paidUntilNanos - System.nanoTime();
            if (ahead < SHORTEST_NAP_NANOS) return;
            LockSupport.parkNanos(Math.min(ahead, LONGEST_NAP_NANOS));
        }
        throw new CancellationException("the node is stopping");
    }

    long bytes() {
        return bytes;
    }
}
