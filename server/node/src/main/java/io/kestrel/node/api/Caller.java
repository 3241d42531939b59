package io.kestrel.node.api;

import java.time.Duration;

/**
 * Who is asking, and for how long.
 *
 * @param client tells connections apart, so that queues can be fair to each
 * @param deadlineNanos on the scale of {@link System#nanoTime()}
 */
public record Caller(long client, long deadlineNanos) {
    public static Caller within(long client, Duration timeout) {
        return new Caller(client, System.nanoTime() + timeout.toNanos());
    }

    public long nanosLeft() {
        return deadlineNanos - System.nanoTime();
    }
}
