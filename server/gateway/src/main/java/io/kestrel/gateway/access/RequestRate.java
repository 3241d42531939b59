package io.kestrel.gateway.access;

import java.util.concurrent.atomic.AtomicLong;

/** One token's rate on one node, by the generic cell rate algorithm. A second's worth of requests may come at once. */
final class RequestRate {
    private static final long BURST_NANOS = 1_000_000_000;

    private final long intervalNanos;
    /** When the requests so far would have ended, had each taken one interval. */
    private final AtomicLong paidUntilNanos;

    RequestRate(int perSecond, long nowNanos) {
        intervalNanos = BURST_NANOS / perSecond;
        paidUntilNanos = new AtomicLong(nowNanos);
    }

    /** Counts a request and returns 0, or returns how long it is until one would pass. */
    long tryAcquire(long nowNanos) {
        while (true) {
            long paid = paidUntilNanos.get();
            long owedNanos = Math.max(0, paid - nowNanos) + intervalNanos;
            if (owedNanos > BURST_NANOS) return owedNanos - BURST_NANOS;
            if (paidUntilNanos.compareAndSet(paid, nowNanos + owedNanos)) return 0;
        }
    }

    /** For what came with a request that has just passed. Later ones wait for it, so no group is too large to pass. */
    void add(int requests) {
        paidUntilNanos.addAndGet(requests * intervalNanos);
    }
}
