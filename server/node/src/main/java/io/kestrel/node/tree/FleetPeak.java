package io.kestrel.node.tree;

import java.util.concurrent.TimeUnit;

/** Read replicas are in no membership, so a dead one shows only as a count that has fallen. Thread-safe. */
final class FleetPeak {
    /** After that, the fleet is taken to have been made smaller on purpose. */
    private static final long REMEMBERED_NANOS = TimeUnit.HOURS.toNanos(1);

    /** One that moves to another parent is counted twice until the first has forgotten it. */
    private static final long SETTLES_NANOS = TimeUnit.SECONDS.toNanos(10);

    private long last;
    private long changedNanos;
    private long peak;
    private long lastAtPeakNanos;

    /** The most that there lately were, given how many there are now. */
    synchronized long note(long replicas, long nowNanos) {
        if (replicas != last) changedNanos = nowNanos;
        last = replicas;
        if ((replicas >= peak && nowNanos - changedNanos >= SETTLES_NANOS)
                || (replicas < peak && nowNanos - lastAtPeakNanos > REMEMBERED_NANOS)) {
            peak = replicas;
            lastAtPeakNanos = nowNanos;
        }
        return peak;
    }
}
