package io.kestrel.node.clock;

import java.time.InstantSource;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * This node's clock, less any large step forward that nobody has confirmed. Such a step would miss every deadline, and after
 * its correction the log's time would stand still. A step shows against the monotonic clock. Thread-safe.
 */
final class SteadyClock {
    /** Far more than a time service corrects on a running machine, and little beside a hold of some minutes. */
    static final long LARGE_STEP_MILLIS = 30_000;

    private static final long AGREEING_MILLIS = 1000;

    /** @param heldBackMillis how much later the node's clock says it is */
    record Reading(long millis, long heldBackMillis) {}

    private final InstantSource wall;
    private final LongSupplier nanos;
    private final BooleanSupplier isBorneOut;

    /** The wall clock less the monotonic one. A step back does not lower it at once, so that undoing that is no step forward. */
    private long acceptedOffsetMillis;

    /** Whether its time is from an earlier process or another voter. */
    private boolean isInherited;

    SteadyClock(InstantSource wall, LongSupplier nanos) {
        this(wall, nanos, () -> true);
    }

    /** @param isBorneOut until the voters have shared its time, a step is as likely a correction, and is taken as it comes */
    SteadyClock(InstantSource wall, LongSupplier nanos, BooleanSupplier isBorneOut) {
        this.isBorneOut = isBorneOut;
        this.wall = wall;
        this.nanos = nanos;
        accept();
    }

    synchronized Reading read() {
        // In this order, a pause between the two looks like a step back, which changes nothing.
        long wallMillis = wall.millis();
        long stepMillis = wallMillis - monotonicMillis() - acceptedOffsetMillis;
        if (stepMillis > LARGE_STEP_MILLIS && holdsStepsBack()) return new Reading(wallMillis - stepMillis, stepMillis);
        acceptedOffsetMillis += Math.max(0, stepMillis);
        return new Reading(wallMillis, 0);
    }

    synchronized boolean holdsStepsBack() {
        return isInherited || isBorneOut.getAsBoolean();
    }

    /** Takes the wall clock as it is. */
    synchronized void accept() {
        acceptedOffsetMillis = -monotonicMillis() + wall.millis();
    }

    /** For a process that has started after the step, and learns of it from its predecessor or another voter. */
    synchronized void holdBackTo(long millis) {
        if (read().millis() - millis > LARGE_STEP_MILLIS) resumeAt(millis);
    }

    /** Steps are measured from this time on, whether the wall clock is before it or after. */
    synchronized void resumeAt(long millis) {
        acceptedOffsetMillis = millis - monotonicMillis();
        isInherited = true;
    }

    /** How far the wall clock has stepped back from the accepted time. */
    synchronized long setBackMillis() {
        return Math.max(0, acceptedOffsetMillis + monotonicMillis() - wall.millis());
    }

    /**
     * Accepts the wall clock if the voters' time agrees with it. A step up to the log's time is a correction, and any more of it is held back.
     *
     * @param votersTime the median of the voters' steady clocks, given this one's
     */
    synchronized void compareWith(LongUnaryOperator votersTime, long loggedMillis) {
        long monotonicBefore = monotonicMillis();
        Reading now = read();
        long wallMillis = now.millis() + now.heldBackMillis();
        long leastPlausible = loggedMillis - LARGE_STEP_MILLIS;
        boolean agrees = Math.abs(wallMillis - votersTime.applyAsLong(now.millis())) <= AGREEING_MILLIS;
        if (wallMillis < leastPlausible) return;
        if (agrees) acceptedOffsetMillis = wallMillis - monotonicBefore;
        else if (now.millis() < leastPlausible)
            acceptedOffsetMillis = Math.min(wallMillis, loggedMillis) - monotonicBefore;
    }

    private long monotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(nanos.getAsLong());
    }
}
