package io.kestrel.node.tree;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.util.concurrent.TimeUnit;

/** Read replicas are in no membership, so a dead one shows only as a count that has fallen. Thread-safe. */
final class FleetPeak {
    /** After that, the fleet is taken to have been made smaller on purpose. */
    static final long REMEMBERED_NANOS = TimeUnit.HOURS.toNanos(1);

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

    /** Voters pass it on, so that it outlasts the restart of each. */
    synchronized void writeTo(Encoder out, long nowNanos) {
        out.number(peak).number(peak == 0 ? 0 : Math.max(0, nowNanos - lastAtPeakNanos));
    }

    synchronized void learnFrom(Decoder in, long nowNanos) {
        learn(in.number(), in.number(), nowNanos);
    }

    /** @param missedNanos for how long there have been fewer, or 0 */
    record Count(long most, long missedNanos) {}

    synchronized Count count(long nowNanos) {
        return new Count(peak, last < peak ? Math.max(1, nowNanos - lastAtPeakNanos) : 0);
    }

    synchronized void learn(long heard, long ageNanos, long nowNanos) {
        if (heard <= peak || ageNanos > REMEMBERED_NANOS) return;
        peak = heard;
        lastAtPeakNanos = nowNanos - ageNanos;
    }
}
