package io.kestrel.node.api;

import io.kestrel.node.admission.Charge;
import io.kestrel.protocol.CallOrder;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Who is asking, and for how long.
 *
 * @param client tells connections apart, so that queues can be fair to each. See {@link #clientOf}.
 * @param deadlineNanos on the scale of {@link System#nanoTime()}
 * @param charge for the request's memory. The caller holds it until the answer; a queue that may hold the request for longer
 *     retains it.
 * @param writer the name of its token, which the log keeps with each event that it appends. It may be empty.
 * @param order of its append among others of the same client
 */
public record Caller(
        long client,
        long deadlineNanos,
        Charge charge,
        String writer,
        @Nullable CallOrder order) {
    /** A client's number has its connection in these bits, and its token in the others. */
    public static final long CONNECTION_MASK = (1L << 40) - 1;

    public Caller(long client, long deadlineNanos, Charge charge, String writer) {
        this(client, deadlineNanos, charge, writer, null);
    }

    public Caller(long client, long deadlineNanos, Charge charge) {
        this(client, deadlineNanos, charge, "");
    }

    public Caller(long client, long deadlineNanos) {
        this(client, deadlineNanos, Charge.NONE);
    }

    public static Caller within(long client, Duration timeout) {
        return new Caller(client, System.nanoTime() + timeout.toNanos());
    }

    /** @param tokenHash the same on every node, so that a token gains nothing by calling through several */
    public static long clientOf(long tokenHash, long connection) {
        return (tokenHash & ~CONNECTION_MASK) | (connection & CONNECTION_MASK);
    }

    /** Tells tokens apart, for what anyone could get more of by opening more connections. */
    public long token() {
        return client & ~CONNECTION_MASK;
    }

    public Caller holding(Charge newCharge) {
        return new Caller(client, deadlineNanos, newCharge, writer, order);
    }

    /** For a step that the call can do without. It leaves the other steps at least half of the time. */
    public Caller forAtMost(Duration limit) {
        return forAtMost(limit, System.nanoTime());
    }

    public Caller forAtMost(Duration limit, long nowNanos) {
        return new Caller(client, nowNanos + Math.min(limit.toNanos(), nanosLeft(nowNanos) / 2), charge, writer, order);
    }

    public long nanosLeft() {
        return nanosLeft(System.nanoTime());
    }

    public long nanosLeft(long nowNanos) {
        return deadlineNanos - nowNanos;
    }
}
