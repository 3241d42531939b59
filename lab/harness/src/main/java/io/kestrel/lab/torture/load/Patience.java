package io.kestrel.lab.torture.load;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waiting for what other threads and processes bring about. */
public final class Patience {
    private static final Duration POLL = Duration.ofMillis(20);

    private Patience() {}

    /** Whether the condition came true within the limit. */
    public static boolean within(Duration limit, BooleanSupplier condition) {
        long deadline = System.nanoTime() + limit.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) return false;
            pause(POLL);
        }
        return true;
    }

    public static void pause(Duration time) {
        try {
            Thread.sleep(time);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted", e);
        }
    }
}
