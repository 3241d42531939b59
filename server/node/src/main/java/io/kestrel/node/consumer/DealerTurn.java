package io.kestrel.node.consumer;

import java.util.concurrent.TimeUnit;

/** One pass of the {@link Dealer} over its consumers. Once it is old, costly ones wait for the next, so they hold up the others little. */
final class DealerTurn {
    private static final long NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final long dueNanos;
    private boolean hasSteppedCostly;

    DealerTurn(long nowNanos) {
        this.dueNanos = nowNanos + NANOS;
    }

    /** Whether the next consumer takes its step in this turn. */
    boolean admits(boolean isQuick, long nowNanos) {
        if (isQuick) return true;
        if (hasSteppedCostly && nowNanos - dueNanos > 0) return false;
        hasSteppedCostly = true;
        return true;
    }
}
