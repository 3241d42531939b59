package io.kestrel.gateway.call;

import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Charges each token for the work of its scans, a page at a time. While a crowd of them makes appends wait,
 * they get a share of the cores between them, and take turns. Subscriptions are left alone: one that was held back might never catch up.
 */
final class ScanBudgets {
    /** So few can take only a thread each, and never wait. */
    static final int FREE_STREAMS = 2;

    /** For encoding and sending, and for the reader's own work if it shares the machine. */
    static final long NANOS_A_BYTE = 16;

    /** Each stream gets a page at least this often, however many they are. */
    static final long LONGEST_ROUND_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** How often one that waits in line sees to its call. */
    static final long LINE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** One token's. */
    private final class Budget {
        /** No lock, since a timed wait for one loses its place whenever it sees to its call. */
        final Queue<Thread> line = new ConcurrentLinkedQueue<>();

        final AtomicInteger streams = new AtomicInteger();
        private double owedNanos;
        private long reckonedNanos = nanoTime.getAsLong();

        /** Returns 0 if it has been paid, and otherwise how long that will take. */
        synchronized long tryPay(long workNanos) {
            double ofCores = share.getAsDouble();
            long nowNanos = nanoTime.getAsLong();
            owedNanos = ofCores == 1 ? 0 : Math.max(0, owedNanos - (nowNanos - reckonedNanos) * ofCores * cores);
            reckonedNanos = nowNanos;
            if (owedNanos > 0) return (long) Math.ceil(owedNanos / ofCores / cores);
            owedNanos = Math.min((double) workNanos, ofCores * cores * LONGEST_ROUND_NANOS / streams.get());
            return 0;
        }
    }

    private final Map<Long, Budget> byToken = new ConcurrentHashMap<>();
    private final int cores;
    private final DoubleSupplier share;
    private final LongSupplier nanoTime;
    private final LongConsumer park;

    ScanBudgets(int cores, DoubleSupplier share, LongSupplier nanoTime, LongConsumer park) {
        this.cores = cores;
        this.share = share;
        this.nanoTime = nanoTime;
        this.park = park;
    }

    /** @param requireOpen throws once the call has ended */
    Stream open(long token, Runnable requireOpen) {
        return new Stream(token, requireOpen);
    }

    /** One scan's part in its token's budget. */
    final class Stream implements AutoCloseable {
        private final long token;
        private final Runnable requireOpen;
        private final Budget budget;

        private Stream(long token, Runnable requireOpen) {
            this.token = token;
            this.requireOpen = requireOpen;
            budget = byToken.compute(token, (_, known) -> {
                Budget joined = known == null ? new Budget() : known;
                joined.streams.incrementAndGet();
                return joined;
            });
        }

        boolean isHeldBack() {
            return budget.streams.get() > FREE_STREAMS && share.getAsDouble() < 1;
        }

        /** Blocks until the token has paid for all pages before this one. The caller should hold no page meanwhile. */
        void pay(long bytes, long searchNanos) {
            if (!isHeldBack()) return;
            Thread self = Thread.currentThread();
            budget.line.add(self);
            try {
                for (; !self.equals(budget.line.peek()); requireOpen.run()) LockSupport.parkNanos(LINE_NANOS);
                long workNanos = bytes * NANOS_A_BYTE + searchNanos;
                for (long nanos; isHeldBack() && (nanos = budget.tryPay(workNanos)) > 0; requireOpen.run())
                    park.accept(Math.min(nanos, LOOK_NANOS));
            } finally {
                budget.line.remove(self);
                LockSupport.unpark(budget.line.peek());
            }
        }

        @Override
        public void close() {
            byToken.computeIfPresent(token, (_, left) -> left.streams.decrementAndGet() == 0 ? null : left);
        }
    }
}
