package io.kestrel.consensus.simulation;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time. Of two events that are due together, the one that was scheduled first runs first. */
final class Scheduler {
    static final long MILLISECOND = 1_000_000;

    private record Due(long atNanos, long serial, Runnable event) {}

    private final PriorityQueue<Due> queue =
            new PriorityQueue<>(Comparator.comparingLong(Due::atNanos).thenComparingLong(Due::serial));
    private long nowNanos;
    private long serial;

    long nowNanos() {
        return nowNanos;
    }

    long nextSerial() {
        return ++serial;
    }

    void after(long delayNanos, Runnable event) {
        queue.add(new Due(nowNanos + delayNanos, nextSerial(), event));
    }

    /** Stops early, and returns true, as soon as {@code condition} holds. */
    boolean runUntil(BooleanSupplier condition, long limitNanos) {
        long endNanos = nowNanos + limitNanos;
        while (!condition.getAsBoolean()) {
            if (!(queue.peek() instanceof Due next) || next.atNanos > endNanos) {
                nowNanos = endNanos;
                return false;
            }
            queue.remove();
            nowNanos = next.atNanos;
            next.event.run();
        }
        return true;
    }
}
