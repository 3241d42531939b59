package io.kestrel.node.api;

import io.kestrel.node.admission.Charge;
import java.time.Duration;

/**
 * Who is asking, and for how long.
 *
 * @param client tells connections apart, so that queues can be fair to each
 * @param deadlineNanos on the scale of {@link System#nanoTime()}
 * @param charge for the request's memory. The caller holds it until the answer; a queue that may hold the request for longer
 *     retains it.
 */
public record Caller(long client, long deadlineNanos, Charge charge) {
    public Caller(long client, long deadlineNanos) {
        this(client, deadlineNanos, Charge.NONE);
    }

    public static Caller within(long client, Duration timeout) {
        return new Caller(client, System.nanoTime() + timeout.toNanos());
    }

    public Caller holding(Charge newCharge) {
        return new Caller(client, deadlineNanos, newCharge);
    }

    public long nanosLeft() {
        return deadlineNanos - System.nanoTime();
    }
}
