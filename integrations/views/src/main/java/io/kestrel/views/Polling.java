package io.kestrel.views;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;

/** Waits for something that the database does not announce. */
final class Polling {
    private static final Duration INTERVAL = Duration.ofMillis(5);

    private Polling() {}

    /** Returns whether the condition held in time. It is tried at least once. */
    static boolean within(Duration patience, Callable<Boolean> condition) throws Exception {
        long deadlineNanos = System.nanoTime() + patience.toNanos();
        while (!condition.call()) {
            if (System.nanoTime() - deadlineNanos > 0) return false;
            LockSupport.parkNanos(INTERVAL.toNanos());
        }
        return true;
    }
}
